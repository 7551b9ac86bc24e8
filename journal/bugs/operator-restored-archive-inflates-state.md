# Stores that were restored from an archive started with a huge state

Case: `operator-restored-archive-inflates-state`. Found by the independent test of the fixes, run by a model.

**How it showed.** After 220 MiB of archived log, a state of 10 MiB had a snapshot of 500 MiB, and each store needed 2.5 GiB. v0.5.0 needed 0.8 GiB, because it dropped facts.

**Cause.** A replay keeps every fact, since the imported records may lack them. Nothing then removed those that they have.

**Fix.** The restore reads the streams' cursors from the imported database, and confirms the facts before it writes the snapshot.

**Test.** `TestRestoredStateKeepsNoFactThatItsRecordsHave`.

**Cost.** None. The command itself still holds those facts during its replay.
