# The restore of the newest backup kept the records of an older one

Case: `operator-second-restore-keeps-older-records`. Found by the independent test of the fixes, run by a model.

**How it showed.** An older backup was restored by mistake, and then the newest into the same directories. The control state was the newest, but the bills were the older backup's. v0.5.0 did not have this fault.

**Cause.** My fix for [the second undo](operator-second-undo-drops-newest-records.md) took the latest generation, which yielded only to members' logs, never to a backup. The random check missed it, because it accepts any loss after the printed time.
The backup's own group was not even listed if a later log continued its state.

**Fix.** Entry counts go on across an import, so a copy with more committed entries than a later group imported has records that this lacks. That copy wins, unless the later recovery is confirmed and is the one that is recovered.
If the later group has stored records of its own, a warning names them, and they stay on its disk.

**Test.** `TestRestoreOfANewerBackupReplacesTheRecordsOfAnOlderOne` and `TestRestoreTakesItsBackupsRecordsIfALaterGenerationHasNone`.

**Cost.** If both have records of their own, one side is left out. After a checkpoint of the later group's log its imported count is unknown, and it wins with a warning.
