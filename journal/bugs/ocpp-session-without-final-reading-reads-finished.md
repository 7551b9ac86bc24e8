# An OCPP session whose stop had no register read `finished`

Case: `ocpp-session-without-final-reading-reads-finished`. Found by an independent test, run by a model.

**How it showed.** After `meterStop: 0`, or an `Ended` without `meterValue`, the session had the 61 Wh of its last sample instead of 115 Wh, and no mark.

**Cause.** Every end of a transaction counted as its final reading.

**Fix.** Such a session is `incomplete`. A charger without any register, or with a relative one that has stayed at 0, lacks nothing.

**Not done.** The `transactionData` of OCPP 1.6 is not read. A transaction of 2.0.1 without a register at its start still counts from its first sample, and reads `finished`.

**Test.** `TestSessionWhoseEndHasNoRegisterIsIncomplete`.

**Cost.** The session is `incomplete` even if its last sample had all its energy.
