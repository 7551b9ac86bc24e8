# An idle charger reserved a fallback that it could not get

- **Found by** a sweep of the simulation, run by a model: seed 931000026 of `TestLeaseOverloadOfflineSchedules`.
- **How it showed:** A vehicle would have kept 7 A in an outage, although its rating and its offline limit left 13 A (P4).
- **Cause:** Under `max_overload_seconds`, the division of the offline limits reserves the configured fallback of a charger outside them. That charger's worst-case share was 0 A, so it had no fallback.
- **Fix:** The reservation is at most that share.
- **Test:** `TestIdleChargerWithoutAWorstCaseShareReservesNoFallback`, and the seed. It was not run on real processes.
- **Cost:** None known.
