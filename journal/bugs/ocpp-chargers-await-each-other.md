# After a restore, OCPP chargers waited a lease for each other

- **Cases:** `tools2-restore-starves-reconnected-ocpp-chargers`
- **Found by:** the second independent test of the operator's tools, run by a model.
- **How it showed:** Two connected chargers got no profile for over 90 s after the confirmation. A safety total read `blocked`, and left another depot 0 A.
- **Cause:** Each counted at 32 A under a budget of 24 A, so only 0 A could be granted to either. Each held that stop back for a lease, and no third charger could yield.
- **Fix:** Once the same chargers have lacked headroom for 5 s, the owner stops as many as let one have its minimum, idle ones first. It stops none if a settling vehicle is about to free that current, or if a silent charger would still hold it.
- **Tests:** `TestOCPPChargersThatAwaitEachOtherAfterARestoreStopOnlyOne`. The case converges in 8 s.
- **Rejected:** Taking `GetCompositeSchedule` for the limit in force would stop nobody, but models differ in what it shows, and a wrong value overdraws.
- **Cost:** A stopped vehicle waits for its `min_pause_seconds`.
