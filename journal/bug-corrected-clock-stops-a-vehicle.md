# A corrected clock of an OCPP charger stopped its vehicle ahead of a scheduled cap

- **Cases:** seeds 21000011817, 21000034536 and 21000021723 (`TestOCPPSchedules`), 3 of 80,000 schedules. Not reproduced on real processes.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A charger reconnected with a clock that was minutes ahead. The gateway corrected it, and the charger accepted 16 A. It was then sent 0 A for the rest of its increase interval (P8).
- **Cause:** `sendGrant` timed the early steps by the offset of the latest reading, which predated the correction. A step to 0 A that was 50 s away counted as taken, so the present limit counted as an increase.
- **Fix:** The offset counts only if the gateway reports the clock as stuck (`getExpectedClock`).
- **Tests:** The three seeds, which fail without the fix.
- **Failed attempts:** None.
- **Cost:** Until a clock that cannot be set is reported as stuck, the timers of its vehicle go by the gateway's time. The ledger does not use early steps.
