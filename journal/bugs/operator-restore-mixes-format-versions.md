# A restored cluster offered a rollback that its records could not make

Found by the independent test of the operator's tools, run by a model.

**How it showed.** After a finalization, the new binary restored the backup from before it. Status said that the cluster can go back, and the earlier release then stopped its record store.

**Cause.** The records came from the members' directories, with format 6, and the control state from the backup, with version 5.

**Fix.** The restored cluster gets the version of its records, and the plan says so. Taking the backup's records instead would lose bills for a rollback that nobody may intend. The manual says which binary to restore with.

**Test.** `TestRestoredStateCanGoBackOnlyWithRecordsOfItsRelease`. The script needs the earlier release's binary, so it is not among the cases.

**Cost.** None.
