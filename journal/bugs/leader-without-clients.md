# A leader that had lost its clients kept leading

Cases: `record-leader-cut-from-controllers`, `store-leader-unreachable-for-clients-keeps-leading`. Found by the independent test of the store and by that of recorded load, run by a model.

**How it showed.** The leader lost its links to the controllers or api nodes, but not to the other stores. An acknowledged safety cap never arrived, and every lease expired.

**Cause.** Only the leader serves clients, and it handed over only for a drain or a slow disk.

**Fix.** Every node already reported to every member. Each member now counts, by role, the nodes with which it has contact in both directions, and tells its peers.
A leader that has under half as many of a role as another member hands over. Roles are ranked, controllers first, and leadership moves only to a strictly better member,
so a fixed cut causes one election. A node counts for a successor only after 2 s of uninterrupted contact, so one that starts, stops or is isolated causes none.

We did not build forwarding through followers. It would also cover cuts that leave no member with both controllers and api nodes, but is a second path for every stream.
In that case the member with the controllers leads: leases continue, and writes fail.

## What chaos showed

We added `leader-partition` and `role-partition`, and ran them with 1,835 chargers. The first version passed both cases and still broke P7 in three ways.

| Fault | Worst convergence | Cause | Change |
|---|---|---|---|
| The leader loses both api nodes | 1,048 ms, and writes waited 2.4 s | We had kept the api nodes' timeout of 2 s. | They send heartbeats every 50 ms, as controllers do. |
| One controller can send to the leader, but receives nothing | 1,604 ms, until the cut ended | Its requests kept its depots assigned. This bug was older. | Requests do not count while its reports say that the leader is silent. |
| A member is cut off for the fourth time | 1,432 ms | Each transfer within 30 s of the last doubled the delay. | The backoff ends once a member has led for 2 s with its clients. |

After these, both seeds of `leader-partition` passed (67 faults, at most 753 ms), and so did three of `role-partition` (124 faults, at most 478 ms).

By reading, we also found that the first heartbeats waited for the state's lock, so a large entry could have looked like a cut. They are now empty messages.

We suspected that a large update on a slow link would delay those heartbeats, so that a healthy controller lost its depots, and built a check of all data received.
It changed nothing with links of 2 to 10 Mbit/s and queues of 0.1 to 3 s: at 2 Mbit/s every build, cd1c64c too, moved the depots, and above it none did. We dropped it.

**Tests.** `TestLeadershipFollowsTheClients`, `TestCutThatFollowsTheLeaderCausesFewElections`, `TestControllerThatReceivesNothingTimesOut`.

**Cost.** Each member exchanges 20 small messages a second, in each direction, with each controller and api node.
