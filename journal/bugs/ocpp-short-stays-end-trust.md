# Short stays cost a conforming OCPP station its trust

Case: `ocpp-short-stays-end-trust`. Found by the independent test of the fixes, run by a model.

**How it showed.** A station samples every 60 s of a transaction. Five vehicles stayed for 40 s each, and its limit changed near the end of each stay. It lost its trust, and its neighbour fell from 32 A to 7 A.

**Cause.** The owner's `checkSampleInterval` adds up the time without a sample across transactions. The gateway's `getUnsampledDuration` restarts with each, so it never triggered a sample.

**Fix.** The gateway keeps the same sum as the owner: the time of charging since a `Status` had a new sample. It triggers one at 70 s, and again 70 s later if none arrives, both before the owner's 150 s.

**Not taken.** Restarting the owner's count with each transaction. A charger without samples could then ignore its limits unnoticed through any number of short ones.
A threshold of 130 s would spare most triggers, but leaves no time for a second one.

**Test.** `TestShortStaysAreSampledBeforeTheOwnerWithdrawsTrust`. The simulated charger samples at each start, which is why the simulation never showed this.

**Cost.** A station that sends no sample at the start of a transaction often gets one trigger early in it, and the CSMS gets that sample.

**What remains.** The gateway's sum starts anew on each connection, and the owner's does not. So a station that also reconnects between its short stays, at least twice, can still lose its trust (`TestKnownFaultOfShortStaysWithReconnectsBetweenThem`).
In the handover, the sum would change that record with every `Status`.
