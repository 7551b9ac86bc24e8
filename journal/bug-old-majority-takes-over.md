# Old stores took over a recovered cluster

Cases: `suspects-old-majority-takes-over`, `suspects-old-majority-makes-two-owners`. Found by the independent test of earlier leads, run by a model.

**How it showed.** After an override, two old stores were started without emptying them. All nodes moved to them: a safety cap vanished, a revoked token worked, a controller panicked, and a depot had two owners.

**Cause.** Clients followed the highest term, and a recovered cluster's terms start again.

**Fix.** Members state their cluster id and revision. A recovery sets the revision to the wall clock, so that pair orders generations, also those of earlier releases, with no new stored field.

- A client ignores members of a generation before the latest that it has seen.
- Clients store nothing, so they also report that generation to every member. An older member records it in `raft/superseded`, exits, and no longer starts on that data. Gateways are not trusted with this.
- The store refuses a session whose revision exceeds its own, which was the panic's trigger.

**A regression.** At first any recovery superseded its predecessor. The independent test of the fixes, run by a model, showed one start of an abandoned restore stopping
the live stores (`fixes-unused-restore-stops-live-cluster`). A cluster now states its generation only once its recovery is confirmed.

**Tests.** `TestClientNeverReturnsToAnEarlierGeneration`, `TestMemberOfAReplacedClusterStopsAndKeepsItsData`, `TestSessionFromALaterRevisionIsRefused`.

**Cost and limit.** Undoing a recovery now takes an override of the old directory. Until a recovery is confirmed, clients choose by term, as before.
Old stores that no informed controller or api node reaches cannot know of the recovery, and still serve nodes that have seen only them.
