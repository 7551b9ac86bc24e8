# After a restore, a retired device freed its replacement's current

**Found by** the edit schedules of the deterministic simulation (`TestEditSchedules`), written and run by a model. No script on real processes exists.

**How it showed.** A device was replaced, and a backup from before that, or from during the drain, was restored. The administrator repeated the retirement and
confirmed. When the old device then acknowledged 0 A, a neighbour rose at once, beside the replacement's 13 A: 42 A on a rating of 34 A.

**Cause.** The store counts the replacement only from the end of the drain. The owner releases the old device's current at its acknowledgement, one round trip
to the store earlier, and a neighbour whose ceiling has room needs no write.

**Fix.** The assignment marks a retiring slot that may repeat a lost drain. Its owner sets a floor under the slot's exposure before it reads a `Status` of the device,
and reports the end of the drain by `is_stopped` instead of ceilings of 0 A. The store then counts the replacement in the same entry that ends the slot.

**Failed attempt.** The first fix added a foreign slot with a copy of the ceilings. It was safe, but counted the charger twice and listed a device
that does not exist, so the tests that restore the released backups failed.

**Tests.** `TestRetiredDeviceFreesNoCurrentOfALostReplacement`, `TestRetiringDeviceDoesNotStandForALostReplacement` and `TestEditSchedules`.

**Cost.** After a restore, a retired device that answers once and is then cut off keeps its maximum until it returns or is isolated.
