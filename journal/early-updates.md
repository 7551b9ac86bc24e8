# Safety cuts beside bulk data on slow links

P6 allows a cut 1 s whatever else is requested. Every bound on what could precede it was in bytes, and sized for a LAN.

## The check

`test/cases/scripts/limits-bulk-traffic-delays-cut.py` saturates one kind of traffic after another for 12 s each. Meanwhile it cuts a charger by a rule twice a second,
raises five meters, and sends a grid meter's reading each second. One more charger must keep the current that its steady reading frees.
The figures are the slowest cut by a rule or a reading, in one run each on 3 cores of a busy machine. "503" means that grid readings failed.

| Traffic | Zones of 70 ms and 1% loss: before | After | A site on 256 kbit/s and 60 ms: before | After |
|---|---|---|---|---|
| None | 0.5 s | 0.3 s | 0.05 s | 0.05 s |
| Plug events, and so records | 0.3 s | 0.3 s | 0.07 s | 0.06 s |
| 100 single rules a second, of 1 KB | 0.3 s | 0.3 s | 15.7 s, 503 | 0.3 s |
| 500 fleet rules of 1 KB | 2.3 s | 0.9 s | No recovery in 240 s | 0.3 s |
| Status on 16 connections | 503 | 0.3 s | Not reached | 0.4 s |
| Dry runs | 503 | 0.3 s | Not reached | 0.9 s |
| 9,600 departures | | | Not reached | 0.6 s |
| Batches of 28,800 or 9,600 rules | 3.5 s, 503 | 0.7 s | Not reached | 0.2 s |
| An edit of that depot | 6.6 s, 503 | 0.5 s | Not reached | 0.3 s, but the steady charger fell |
| Lists, exports and history | 3.4 s, 503 | 0.3 s | Not reached | 0.1 s |
| Backups | 0.3 s | 0.3 s | Not reached | 0.1 s |

The site probably did not recover because a fragment of 1 MiB takes longer than its stream's timeout, and each new stream starts with all fleet rules again.
Billing messages share the stream of a site's records, and were not driven by themselves.

## The log

The link gate forgot the proposals that waited for the disk or in a peer's queue, and admitted fragments of 256 KiB whatever the room was: over 1 s of such a link.
It now counts both, and a fragment has the size of the room. With an fsync of 70 ms the slowest cut fell from 2.0 s to 0.5 and 0.8 s.
Counting them uncompressed would have cost a slow disk three quarters of its throughput, by calculation, so the room is in bytes before compression, at a ratio of at most 4.
Six batches of 28,800 rules took 4.0 to 5.7 s before and 3.6 to 6.2 s after.

## What a socket may hold

| Option | Verdict |
|---|---|
| A lower `TCP_NOTSENT_LOWAT` | Not built. A modem queues what has been sent. |
| The congestion window over the round trip, as for the log | Not built. An idle connection's window says nothing of the link: at 10 ms it would admit 4 s of 256 kbit/s. |
| Acknowledgements by the receiving process | Not built. They would see through a proxy, but need a change of every protocol. |
| **As many unacknowledged bytes as were acknowledged in the last round trip and 80 ms, and a margin** | Chosen. It grows like a slow start, and then holds the queue at 80 ms and the margin, whatever limits the link. |

It applies to sessions, to a site's records, and to a second stream that carries a site's queries except for grid readings.
Api nodes send those readings and their token leases on a second connection too.

## The depot's own updates

A safety rule followed its depot's large update, because a grant's version says that its owner has every earlier change.

| Option | Verdict |
|---|---|
| Admit only what the owner's link carries in a fraction of a second | Not built. A site on 256 kbit/s could never get a roster of 1,000 departures, which must be atomic. |
| Send a batch ahead of its commit | Not built. The write must be answered in 5 s, and starts, edits and reconnects have no such phase. |
| Apply the safety rule ahead, and skip its id in the earlier update | Not built. A later deletion would overtake the cap that was meant to replace it. |
| **Apply only its caps ahead, as a lower limit that is no rule** | Chosen. |

An owner may always grant less. So the revision stays, P3 holds without an argument, and status and history see the rule only in its order. A reading counts early only where it is higher.
The store sends such an excerpt in each placeholder, and between the fragments of whatever waits for the link. The controller makes one of each update that it queues behind a large one.

That left leases and readings to run out during a long transfer. A confirmation that overtakes a saved rule is, to the owner, the same as a confirmation during a slow commit, which it already handles.
That is not so for a start, whose horizon lasts only 5 s, nor for an edit or a budget. So only routine updates are overtaken, and only after 1.2 s, because the cap history then has a gap.

`TestSlowSessionSchedules` holds an owner's updates back for up to 70 s while their excerpts arrive. Its checks exclude P8, which does not know that fault. Four of 15,000 schedules failed:

| Schedules | Property | Cause, by the trace |
|---|---|---|
| 2 of totals | admission | The store's clock is set back, and the ledger counts a step as not taken. No grant rises |
| 1 of edits | P1 | A vehicle's settle time grows with the edit that states it, and the owner releases its current before it has that edit |
| 1 of sites | history | A cap starts while the site's updates are 3 s late, and 1.4 s of its excess is missing |

The first two were errors of the check, which took each rise of the ledger's sum for a grant. Their seeds (28, 2600 and 2752 at d60cb305) pass with only its correction, 5eec6ec2. The edit is [fixed](bugs/late-settle-time-edit.md).
Treating a confirmation of over 2 s as a gap did not fix the last.

## Very many rules in one depot

An early cap still waited for the depot's lock, which the start of 960,000 rules held for 1.3 to 2.2 s. Their indexes are copy-on-write, so they are now built in copies and swapped in, which takes 47 ms.
Applying them in slices was not built, since no state between two slices is a saved one. On 3 busy cores:

| The slowest cut in that depot | Before, on 8 cores | Now | Of that, the store's write |
|---|---|---|---|
| Across the start | 2.3 s | 0.60 and 0.63 s | All |
| Across an edit | Not measured | 1.1 s | 1.04 s |
| In a takeover | 3.5 s | 2.6 s | 0.7 s |

## Cost and faults

One run each at 70 ms and 1% loss, old and new side by side on 3 cores. The new build has other changes too.

| Offered changes/s | Convergence, p99 | Slowest cut | Saved a second |
|---|---|---|---|
| 1,500 | 676, then 693 ms | 284, then 323 ms | All |
| 4,500 | 1,485, then 1,073 ms | 441, then 620 ms | 3,589, then 3,391 |

| `chaos --scale 0.03` with | Result |
|---|---|
| `--zone-round-trip 70ms --zone-loss 0.1 --zone-rate 10 --zone-near-round-trip 2ms --meters`, seed 13 | 21 faults, no violation |
| `--zone-round-trip 20ms --zone-loss 1 --meters`, seed 12 | 30 faults. A rolling restart had changes of 2.6 s. It began about 5 s after a power loss, whose slow changes had not ended, and tests shared the cores |
| The same for 4.5 minutes, after the later fixes and with nothing else on its cores | 30 faults, no violation. A rolling restart had changes of 0.49 s |
| `--scenario zone-loss --zone-round-trip 70ms --zone-loss 0.1`, seed 11 | 1 of 11 losses had changes of 1.13 s, and the others 0.81 to 0.92 s. Cuts took at most 0.42 s. The leader was known after 400 ms, and expired the lost controller 93 ms later |

## Sending only what has changed

Three updates that nothing may overtake grew with the depot's rules. With about 10,000 rules on 256 kbit/s, each ended the readings or took a site to its offline limit.

| Update | Option | Verdict |
|---|---|---|
| An edit | Let confirmations overtake it | Not built. An edit may lower a rating or move a charger |
| | Name the rules of removed targets | Not built. The owner can tell those from the assignment |
| | **The owner keeps its rules and planning items, and gets the rules of new chargers and circuits** | Chosen, from cluster version 6, since the members hash each update. A change of the UTC offset and a removed depot still send all |
| A site's new stream | Digests of the owner's rules in its request | Not built. The owner would have to hash updates that it has only queued |
| | The rules with a later version | Not built. It misses deletions, starts and ends |
| | **Each member logs the ids in the last 100,000 changes for sites, and the leader sends their present state** | Chosen. The log is not replicated, and all rules are sent if it is incomplete. Central owners have none, since it would cost each of 50,000 changes a second an allocation |
| A batch of scheduled caps | Count caps that start after 2 h as routine | Not built. A plan for the next hours would still end the readings |
| | **Send the earliest start ahead** | Chosen. The owner refuses an early confirmation from twice its longest lease and a minute before that start. A daily cap has a start for each window, and stays a barrier |

`limits-edit-on-slow-uplink-ends-readings` lowered the steady charger from 32 to 10 A both in the batch and in the edit, and now in neither.

## What remains

- A start of many rules sends them again, although the owner has them as scheduled ones. Their ids would be a third of that or less.
- A depot's first update: its new owner cuts nothing before it has all rules. Starting from the decisive rules alone would need a mode that renews no lease past an unknown start. It could not cut either, without the decisive scheduled caps of 25 h: a grant replaces the steps by which a cap is `secured`. The store has no index by effect, and its pass over 960,000 rules alone takes 0.7 s.
- The store's applier copies a depot's rules in one step for a takeover.
- Bodies that need over 256 MiB take turns at an api node. Beside four senders of such safety batches, the slowest of 100 small cuts took 0.92 s, and 4 of 27 batches got 429. A cut inside such a body is late in any case.
