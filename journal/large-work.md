# Large work beside safety cuts

## The problem

Requests within the limits delayed a safety cut past 1 s. Each case is a script in `test/cases/scripts`, and each figure here is the slowest
cut of one run, on 8 cores of a shared 32-core AMD EPYC. Differences under a third are noise.

| Case | At 19ac5ef5 | With rules kept encoded | Also with deferred updates |
|---|---|---|---|
| `load-rules-start-at-once`: 960,000 rules | 4.4 s | 0.86 s | 0.27 s |
| `load-failover-with-daily-rules`: a frozen owner of 360,000 | 1.31 s | 1.06 s | 0.74 s |
| `load-batches-by-several-tokens`: 100,000 daily rules each | 0.86 s | 0.56 s | 0.51 s |
| Batches that this case saved in 25 s | 5, and 23 got 504 | 32 | 32 |
| Peak memory of its store leader | 3.2 GiB | Not recorded | 1.3 GiB |

A cut passes three queues: the store's applier, the stream to its owner, and that owner's receiver. Each did work for every rule before it turned to the next item.

## Rules stay encoded in the store

Each scheduled rule had a decoded copy in a tree of timers. A start removed and inserted every timer, and a takeover or an edit decoded every rule of its depots.

| Option | Verdict |
|---|---|
| Start the rules in slices, over several entries | Not built. If one cap ends as another starts, a state between two slices has neither. |
| One timer for each distinct schedule | Not built. Rules with one start and a million ends are still a million timers. |
| Send only the rules that decide an effect | Not built. Status and the cap history name every rule. |
| Let the stream's sender read the rules from a view of the state | Not built. The members hash what owners get, to find a diverged leader within 50 ms, and that hash would lack these rules. |
| Index the rules by their boundaries, and copy their bytes | Chosen. |

Package `ruleset` has an index for start times, one for each tier's end times, and two for the minutes at which windows open and close. They depend on
no clock, so a start changes none of them: it scans a range. A change of only a rule's effects touches none either. The applier reads each due rule's
header in place, on four goroutines, and appends its bytes to the owner's update. That is still linear, but at about 0.3 s for a million rules.

A wrong guess: the indexes would make every batch cheap. Inserting into them is now most of a batch's cost. With ids of 128 bytes and all four
boundaries, 100,000 new rules take 0.31 s on an idle machine, and only with a goroutine for each index.

## Large updates leave the stream

With the store's part gone, a cut still waited while 30 MB were sent and decoded, and while the receiver built each moved depot.

| Option | Verdict |
|---|---|
| A second stream for safety rules | Not built. A grant's version says that its owner has every earlier change of the depot (S9), and so does a confirmation (S6). |
| Resume a broken stream from the oldest incomplete revision | Not built. The store would repeat the assignments of epochs that have started (S10). |
| A placeholder in the stream, and the content in parts between other messages | Chosen. |

Order matters only within a depot. So the placeholder blocks that depot's queue of events, confirmations included, and no other. The depot goes on being stepped on its
earlier state. A safety rule for it moves its parts to the front in the store, and gives it the next work slot in the controller. If the stream
breaks, the depot drops its queue from the incomplete update on, and the next stream names the revision from which that depot needs everything again.

The slots are one fewer than the processors. Go polls the network only on an idle one, and with a goroutine for each of 50 depots every hop of a cut would wait for 50 time slices.

## Fleet rules that start and end many times a second

Our first script for this had 400 depots, and passed before any change. The cost is in the number of depots: each change of a wide rule took a pass over all of them on the
stream's receiver. With 15,000 depots on two controllers and 50 changes a second, the receiver fell behind for good, and 13,368 leases expired. With 4,000, a cut took 1.2 s.

A pass of 4 ms or more now makes the next one wait three times as long, or once for a safety rule. A depot with an update or a confirmation of its own gets the wide rules
with that, and the cap history still sees every version. The slowest cut with 15,000 depots then took 0.8 s, and no lease expired.

## What remains

- **One depot with very many rules.** Its own cuts follow its update, which costs 2 to 3 µs for each rule: 2.3 s across a start of 960,000, and 3.5 s in a takeover.
  Cuts in other depots took 0.36 and 0.81 s meanwhile; the second was 1.3 s until the smaller depots were sent first.
  To overtake it, a cut would have to be granted under a version that its owner does not have yet. It is a known fault.
- **The applier cannot be interrupted.** On an idle machine a batch that replaces 100,000 rules takes 92 ms, and the rename of a depot with 3,400 chargers 174 ms.
  That is within the promise of 1 s, but one such entry every few seconds sets the p99 of `abuse`. A trace of that workload showed no stall of a controller over 40 ms, and one of 80 to
  240 ms for each large entry. Applying such an entry to a copy needs its version and audit numbers in advance, as [before](isolation.md#what-remains).
