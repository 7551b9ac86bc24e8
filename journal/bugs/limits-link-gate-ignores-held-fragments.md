# With slow disks, a batch delayed the safety writes of all depots

- **Case:** `limits-link-gate-ignores-held-fragments`
- **Found by:** an independent test of the system's limits, run by a model.
- **How it showed:** With an fsync of 70 ms and 1% loss, a cut in another depot took 2 to 3 s.
- **Cause:** The link gate measured only the sockets, so it admitted a fragment of 256 KiB in each tick in which the earlier ones waited for the disk.
- **Fix:** It counts held and queued entries, and sizes each fragment by the room. The case now takes 0.5 to 0.8 s. [The account](../early-updates.md) has the other options.
- **Tests:** `TestFragmentsHaveTheSizeThatSlowLinksCarry`, `TestEntriesCountAgainstTheRoomUntilTheSocketHasThem`
- **Cost:** None measured: a batch takes as long as before.
