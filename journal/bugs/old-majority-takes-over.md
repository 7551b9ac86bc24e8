# Old stores took over a recovered cluster

Cases: `suspects-old-majority-takes-over`, `suspects-old-majority-makes-two-owners`. Found by the independent test of earlier leads, run by a model.

**How it showed.** After an override, two old stores were started without emptying them. All nodes moved to them: a safety cap vanished, a revoked token worked, a controller panicked, and a depot had two owners.

**Cause.** Clients followed the highest term, and a recovered cluster's terms start again.

**Fix.** Members state their cluster id and revision. A recovery sets the revision to the wall clock, so that pair orders generations, also those of earlier releases, with no new stored field.

- A client ignores members of a generation before the latest that it has seen.
- Clients store nothing, so they also report that generation to every member. An older member records it in `raft/superseded`, exits, and no longer starts on that data. Gateways are not trusted with this.
- The store refuses a session whose revision exceeds its own, which was the panic's trigger.

**When a recovery counts.** It took three attempts. Independent tests of the fixes, run by a model, broke the first two on real processes.

| A recovery supersedes | Result |
|---|---|
| From its start | One start of an abandoned restore stopped the live stores (`fixes-unused-restore-stops-live-cluster`). |
| From its confirmation | Until then clients chose by term. An old majority took over and a safety cap vanished. An abandoned restore took all clients at the live cluster's next election, acknowledged writes, and issued epochs that left the live cluster unable to raise a limit. |
| For a client that has followed it for 5 s | Built, and dropped on review: a restarted client forgets, and an outage of 5 s still hands the fleet to an abandoned restore. |
| From its first use | Chosen. A write or a controller's registration sets `Recovery.is_used`. From then on the recovery has writes or epochs that exist nowhere else. |

So the first use must not be an accident. A client follows an unused recovery only if no member of an earlier cluster has been reachable for 2 s.
If it sees that cluster lead after the recovery has started, it never follows it, and reports that. The recovery's leader then marks its data and exits.
Only the leader does, since a follower that replays its log looks unused too.

**Tests.** `TestClientNeverReturnsToAnEarlierGeneration`, `TestClientFollowsAnUnusedRecoveryOnlyWithoutAnEarlierCluster`, `TestMemberOfAReplacedClusterStopsAndKeepsItsData`,
`TestUnusedRecoveryStopsBesideTheLiveCluster`, `TestSessionFromALaterRevisionIsRefused`.

**Cost and limit.** Undoing a recovery takes an override of the old directory. One old member that was left running blocks an unused recovery until it is stopped.
Old stores that no informed controller or api node reaches cannot know of the recovery, and still serve nodes that have seen only them.
A restore that first starts while all old members are down is a real one, whatever its author meant.
