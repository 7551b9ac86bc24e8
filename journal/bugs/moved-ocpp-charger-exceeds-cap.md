# An OCPP charger whose setup was interrupted left its depot while it still drew current

- **Found by** 500,000 new schedules at be465d4, of which 75,000 had edits.
- **Cases:** `controller5-failed-setup-ends-drain`
- **How it showed:** In seed 87354181529, two chargers held 32 A under a rating of 17 A after one had moved to another depot. On real processes at 97ad424, a fuse of 40 A carried 64 A. cd1c64c passes that case.
- **Cause:** Its link failed during the setup, before a foreign profile was cleared. The unanswered call made it uncontrolled until the next completed setup. An uncontrolled charger ends its drain by accepting 0 A, which it did on its next connection, while the foreign profile still allowed 16 A. Its neighbour got that current.
- **Fix:** A charger that is uncontrolled only for a failed setup ends its drain once that failure has lasted for two readings of one connection. It must also be idle, or have accepted 0 A with a reading of 0 A. If its readings show no limit, it must report that it is not charging. Otherwise it drains when its setup completes.
- **Tests:** `TestFailedSetupEndsADrainOnlyWithEvidenceOfAStop`, and the seed in `TestFixedCounterexamples`.
- **Cost:** A model whose setup always fails can drain up to a minute later just after it connects. If it shows a limit above 0 A, it drains only when its transaction ends.

The other exceeded cap of that run had [another cause](added-ocpp-charger-exceeds-secured-cap.md).
The same run failed in 19 other seeds, which `open_seeds.txt` pins from 87354000640 on: 13 stops or expired leases, 5 withdrawals of `secured`, and an overstated excess in the history.
