# An expired rule had no event

Case: `clients-events-omit-expired-rule`. Found by the independent test of the clients, run by a model.

**How it showed.** A curtailment had `rule.saved` and `rule.enforced`, and nothing at its end.

**Cause.** Only the eviction of an ended rule, beyond 10,000, has an audit entry.

**Fix.** The record store's leader copies each end from the control state's index of ends to the event log, with a position for each tier. An audit entry for each end was built first and taken out. An ended rule stays stored, and both of our own checkers took the entry for a deletion, as any mirror of the rules would. Ending the owners' enforcement states would have covered only caps.

**Test.** `TestEachEndOfARuleIsLoggedOnce`, `TestEndOfARuleIsSelectedByItsDepots` and `TestEndOfARuleIsItsDeletion`.

**Cost.** Each end takes a rule's size in the event log, whose 512 MiB all tiers share. The finalization logs the ends of the rules that are still stored.
