# A clock that jumped ahead stopped its vehicle until the next periodic reading

- **Found by** an independent test of OCPP, run by a model. Case: `ocpp-clock-jump-ends-lease`.
- **How it showed:** The jump ended the lease, and the vehicle stayed at 0 A for up to 100 s while status showed its limit.
- **Cause:** Only the periodic `GetCompositeSchedule` led to a correction, although the status of the suspended vehicle had the wrong time at once.
- **Fix:** A timestamp that has jumped over 10 s ahead makes the next reading due, at the earliest 5 s after the last. The case's stop now lasts 0.1 s.
- **Tests:** `TestTimestampFromAClockThatHasJumpedRestoresTheLease`, `TestTimestampsThatKeepJumpingCauseFewReadings`.
- **What remains:** The jump itself ends the lease, because a profile that ignored the clock would not end after a reboot. At a fallback of 6 A or more, only the next sample shows it.
