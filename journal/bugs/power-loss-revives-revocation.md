# After a power loss, the stores enforced the revoked keys of their snapshots

Case: `tools2-power-loss-revives-revocation`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** A store's key had been revoked before a snapshot, and reinstated after it. After a power loss the others refused that store, and waited for it for good.
Conversely, a starting member accepted every key that had been revoked since its snapshot.

**Cause.** The list came from the state, which is as old as the snapshot until the log is applied. After a reboot that needs the other members.

**Fix.** A member stores each new list in `revoked-keys.json`, and puts it in force before it accepts a connection. A list with a higher revision replaces it.
Taking the list from a replay of the log would have let a leaked key in for the first half second of each start.

**Test.** `TestRebootedMemberRefusesARevokedKeyBeforeItsLogIsApplied`.

**Cost.** After a full power loss, a voter whose key is revoked always needs new credentials before the stores resume.
