# After the store's clock had been ahead, the event stream left an active cap deleted

Found by the independent test of operations, run by a model.

**How it showed.** A safety cap got `rule.deleted` with `expired` while the clock was a day ahead. After the correction it was active again, and no event said so.

**Cause.** The position of the logged ends was moved back without an event.

**Fix.** That move logs a `gap` for every reader. Holding ends back until the clock is certain would delay true ends after each outage.

**Test.** `TestRulesEndAgainAfterAClockWasAhead`, and the case of this name. **Cost.** None measured.
