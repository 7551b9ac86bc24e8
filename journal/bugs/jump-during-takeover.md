# A jump of the store's clock during a takeover broke a scheduled total

- **Cases:** seed 14200003904 of `TestTotalSchedules`, and a row of the known faults
- **Found by:** new schedules of the deterministic simulation, run by a model.
- **How it showed:** 30 A under an `enforced` daily total of 25 A. The clock jumped 0.3 s before a takeover, the predecessor's write of that jump was lost, and the successor gave a cut-off charger's current to another depot.
- **Cause:** Each epoch detected jumps only between its own confirmations.
- **Fix:** A controller keeps a `JumpLog` across its depots and streams. At its first confirmation, an epoch adds the jumps since 5 s before its start to the delay of all inherited steps.
- **Tests:** The sequence "scheduled cap across a logged jump", in which the oracle excuses no jump. It fails 2,358 of 3,000 schedules without the fix, and none of 10,000 with it. The two sequences with missed jumps now clear the logs.
- **Failed attempts:** The fix alone broke a cap without a schedule in 5 of 3,000 schedules. A first successor missed the jump and stored a sum ceiling that rested on the steps. The second knew of the jump, so it saw no passed step and trusted that ceiling. Voiding the ceiling made the reported exposure rise above the cap, which the simulation forbids. `HasUnreleasedSteps` now also covers a late step under a stored sum.
- **Later:** An edit of `applyConfirmation` dropped the call that fills the log, so the fix worked only in the simulation, which has its own copy of that loop. A reading of the code found it. `TestNewEpochInheritsTheJumpsThatItsControllerKnows` now runs the real session.
- **Cost:** A jump that the predecessor has stored within those 5 s counts twice, so a cut-off charger blocks a cap that much longer. A stall of the successor's own clock just before the takeover counts too, and withdraws `secured` until the chargers have new steps (seed 14300008215).
- **A controller that has just started** has no earlier confirmation. The store's leader now compares its wall clock with its monotonic one, and each confirmation has the forward jumps of at least 1 s that it has detected in the last minute. A controller logs those of its first confirmation. That needs no log entry, unlike the first idea of adding the jumps to the stored step delays. The sequence "scheduled cap across a reported jump" excuses nothing, and passes 3,000 schedules. Such a jump may count twice, as above.
- **Still open:** The leader is new too. It could compare its clock with the dates of the entries that it has applied, but a late entry looks like a jump, so every restarted member would report one.
