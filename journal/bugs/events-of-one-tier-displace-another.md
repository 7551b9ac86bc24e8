# An operator could displace the events of safety rules

Suspected by a model in a review of the expiry events, and shown with a test of the record store's state machine, not on real processes.

**How it showed.** With a small budget, 200 expiries of operator rules deleted the earlier `rule.enforced` and expiry of safety and utility rules. So did an operator's `vehicle.at_risk` events, and a utility's caps. That breaks P6.

**Cause.** All events shared one budget of 512 MiB. By calculation, expiries of 200 bytes at 5,000 a second fill it in 9 minutes.

**Fix.** From version 6, the enforcement and expiry events of each tier have their own keys and budget. All events still share one sequence of numbers, so a cursor stays one number, and a query merges the four ranges. Deleted events are a `gap` at the position of the last, only for readers who select that range.

**Rejected.** Dropping an operator's expiries above a rate would lose events while there is room.

**Tests.** `TestNoTierDisplacesTheEventsOfAnother`, `TestReaderOfOneTierGetsNoGapOfAnother` and `TestPagesOfSeveralPartitionsOmitNoEvent`.

**Cost.** 384 MiB more on each store at most. An operator's risks still share a budget with the events of chargers, which belong to no tier.
