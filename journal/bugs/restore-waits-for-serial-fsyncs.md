# A restore on a busy disk took most of a lease

- **Found by:** CI, in one run of `TestMeteredDepotKeepsChargingInARestartAndARestore`, whose restore took 26 s beside other clusters.
- **Cause:** A restore of three members made 153 fsyncs, one after the other, and has no other wait. Under `strace` it takes 0.6 s, and 23.7 s if that delays each fsync by 150 ms. The failed run recorded no disk latency, so that is the only cause that we found, and not a proven one.
- **Fix:** The members' directories are prepared concurrently, in both groups. With the same delay it takes 14.2 s. Of the remaining fsyncs, 27 are Pebble's, for the new database.
- **Test:** `TestReplacementPreparesAllDirectoriesConcurrently`
- **Cost:** None measured. The state is still encoded for one member at a time.
