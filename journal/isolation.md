# Keeping one tenant's requests from delaying another's safety cut

## The problem

At f5d0639 requests inside the documented limits broke the other promises. A dry run of 20,000
depot-scope priorities expired every lease of a controller. 1,000 fleet rules on 4,000 depots made a
302 MB message that no controller could receive. 300 concurrent lists caused 20 elections. The causes
were of four kinds: work that was quadratic, data that was copied for each depot, queries that ran
under a lock that grants need, and queues and quotas that all tiers shared.

## What was built, and what each part gains by itself

The times are from Go benchmarks on a shared, loaded 32-core machine, so read them as ratios.

**An ordered index of effects** (`policy`). Each rule used to rescan its scope for every charger. One
B-tree ordered by scope, effect, value and id gives the winner in logarithmic time, and clones in
constant time. Replacing all depot-scope priorities of 150 chargers takes 0.5, 5.8 and 87 ms for 1,000,
10,000 and 100,000 rules. A cached minimum with a rescan on deletion was rejected without building it:
a stream of writes that each replace the winner would again cost the whole scope.

**Wide rules kept once.** The first plan sent a wide rule once but still a small update for each depot,
to raise its revision. That leaves 500 single writes in one entry costing 500 passes over the fleet.
Instead a wide change counts as a revision of every depot, and the store does no work for any. The
controller judges schedules with the store's clock and offsets from the update, so both use one
function. A depot indexes only the few rules that win at some rating. A batch of 1,000 label rules
takes 2.8 ms in the store with 400 depots and 4.0 ms with 4,000.

Scheduled wide rules were missed at first: each depot planned all 1,000 and checked each for a start on
the stream's receiver, and a stream of single writes rebuilt their scope each time. With 4,000 depots
a cut then took up to 7 s. Depots now plan only the winners of each schedule, at intervals that grow
with the number of depots, consecutive updates are merged, and the api spaces such writes. The slowest
cut in that case is now 0.43 s.

**Views.** Lists and dry runs read a shallow copy of the state. The pages of rules were already
copy-on-write for snapshots. Sharing charger records too would make every depot copy them after each
query, so only the queries that read them do.

**Lanes by role and size.** Each tier has a lane for small writes and one for bulk. Only one entry
that may take long is in the log at a time. Strict priority among the bulk lanes was a wrong guess:
in the first `abuse` run an admin's topology edits starved an operator's batches for 13 s. The two
lower lanes now take turns.

**Pacing.** Charging a token for the wall time of its requests was rejected, because an outage would
then lock its dashboards out. A token is charged only for the time that it holds a processor slot,
and for the size of its large writes. It waits rather than gets 429, since a script that loads
several large files should only be slower.

**A large batch on four threads.** Its checks are read-only, and its audit entries are independent of
its changes. 100,000 operations take 59 to 66 ms instead of 112 to 137, in alternating runs.

**A bound on topology writes.** The old one, 200,000 chargers, ignored circuits and removed depots and
delayed a cut by up to 2.3 s. At 80,000 chargers and circuits, the slowest cut on real processes took
0.74 s behind the largest addition, 0.49 s behind an edit, 0.23 s behind a removal, and 0.49 s behind a
batch of 100,000 daily rules with 128-byte ids, all on the loaded machine.

**A queue for a busy depot.** The receiver of the store's stream hands an event to a goroutine if the
depot is locked or the update is large, so that it never waits for one depot.

## What remains

`ampgrant bench --workload abuse --duration 30s` at 5f8b9f5, on an idle 32-core machine, three seeds:
safety cut p99 107, 123 and 143 ms (target 25; slowest cut 288 ms), convergence p99 173, 147 and 151 ms
(target 100). No lease expired, no write failed, and each kind succeeded at least every 8 s.

The store applies an entry at once, and a safety write behind it waits. That is 60 ms for the
largest batch, and 43 ms for an edit of 10,000 chargers, or 122 ms if
the depot has 100,000 rules, which an edit sends again. With one of each every few seconds, more than
1% of the cuts wait longer than 25 ms. Three ways out were considered and not built:

- Apply a batch in slices between other entries. Every query, snapshot and later write would have to
  see through or finish the pending part, and the audit trail would need reserved ranges.
- Apply it to a copy and swap. Its version and audit numbers are inside the encoded rules, and are not
  known until it commits.
- Lower the batch limit. A file of one rule for each of 60,000 chargers is a real use, and must stay atomic.

Rules that start at one instant are also switched in one entry, at a cost that grows with their number.
