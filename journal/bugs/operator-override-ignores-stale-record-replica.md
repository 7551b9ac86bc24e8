# A recovery dated its loss by the control log alone

Case: `operator-override-ignores-stale-record-replica`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** An override on a member whose record store had stopped dated the loss 10 s after a bill that it lacked.

**Cause.** The plan never opened the records.

**Fix.** It judges both groups, and prints the earlier time. The design, the other options and the random check are in [the record store in a restore](../restore-records.md).

**Test.** `TestOverrideDatesTheLossByAStaleReplicaOfTheRecords`.

**Cost.** After an idle period of the record store, the printed time is earlier than the real loss.
