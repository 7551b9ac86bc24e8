# After a restore, a retired device freed its replacement's current

**Found by** the edit schedules of the deterministic simulation (`TestEditSchedules`), written and run by a model. No script on real processes exists.

**How it showed.** A device was replaced, and a backup from before that, or from during the drain, was restored. The administrator repeated the retirement and
confirmed. When the old device then acknowledged 0 A, a neighbour rose at once, beside the replacement's 13 A: 42 A on a rating of 34 A.

**Cause.** The store counts the replacement only from the end of the drain. The owner releases the old device's current at its acknowledgement, one round trip
to the store earlier, and a neighbour whose ceiling has room needs no write.

**Fix.** While a retiring slot may repeat a lost drain, its depot also has a foreign slot with a copy of its ceilings. No device can answer for that slot, and
it ends in the same entry in which the replacement starts to count.

A floor in the owner's ledger was considered. The stored record is computed from that ledger and must reach 0 A to end the drain, so it would need two exposures for each charger.

**Tests.** `TestRetiringDeviceDoesNotStandForALostReplacement` and `TestEditSchedules`.

**Cost.** After a restore, a retired device that is neither reachable nor isolated counts twice.
