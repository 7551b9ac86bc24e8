# A corrected clock of an OCPP charger stopped its vehicle ahead of a scheduled cap

- **Cases:** seeds 21000011817, 21000034536 and 21000021723 (`TestOCPPSchedules`), 3 of 80,000 schedules. On real processes, `ocpp-corrected-clock-stops-vehicle` stops a vehicle for over 23 s at f2d4baf. It passes with the fix, and at cd1c64c.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A charger reconnected with a clock that was minutes ahead. The gateway corrected it, and the charger accepted 16 A. It was then sent 0 A for the rest of its increase interval (P8).
- **Cause:** `sendGrant` timed the early steps by the offset of the latest reading, which predated the correction. A step to 0 A that was 50 s away counted as taken, so the present limit counted as an increase.
- **Fix:** The offset of a clock that is ahead counts only if the gateway reports that clock as stuck (`getExpectedClock`).
- **Tests:** The three seeds, and `TestCorrectedClockStopsNoVehicle`. Without the fix, 119 of 1,000 schedules of its sequence fail.
- **Failed attempt:** 3752ce1 also ignored the offset of a clock that is behind. A grant is anchored on such a clock, so its steps then counted as taken. It passed 13,000 random schedules, which never set a clock back by minutes, and failed 26 of 1,000 of the sequence.
- **Cost:** Until a clock that is ahead and cannot be set is reported as stuck, the timers of its vehicle go by the gateway's time. The ledger does not use early steps.
