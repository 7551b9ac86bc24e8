# A cut from an earlier term waited for the controllers' grace period

- **Case:** `load-cut-before-leader-change-waits-for-grace`
- **Found by:** a model that read the [outage recovery](../outage-recovery.md), and then showed it on real processes.
- **How it showed:** All controllers died, a cut was saved, and the store's leader was replaced. The cut took 3.1 s from the start of the other controllers, against 0.36 s under one leader.
- **Cause:** Each term had its own table of waiting cuts.
- **Fix:** Every member keeps the latest cut of each depot. A new leader keeps those saved since a second before their controller's last report. It goes by the entries' dates, since a restarted member replays old ones. The cut takes 0.3 s.
  Recording them after a group of entries failed, because a follower has reused their memory by then.
- **Test:** `TestNewLeaderMovesTheDepotsWhoseCutsAnEarlierOneHasSaved`
- **Cost:** A follower also looks at each depot's update, and keeps one entry for each depot.
