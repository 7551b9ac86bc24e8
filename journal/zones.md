# Zones that are far apart and lose packets

The promises held on loopback and on test machines that default to BBR. Under CUBIC, three zones 20 ms apart with 1% loss gave a
convergence of 19 s, safety cuts of 7 s, and half of all writes failed, with 70% of the CPU idle. The proxies of `chaos` end each TCP
connection, so they could not show it.

All runs have three nodes of each role, a TUN device between the zones, and CUBIC. "Peak" is 15,000 chargers at 5,000 changes/s for 25 s.
A figure is one run on a shared, busy machine unless it is a range. [The manual](../docs/zones.md) has the runs on an idle one.

## The limit

One flow carries about 1.22 MSS / (round trip × √loss).

| Round trip, loss | Limit | Log, 1.5 MB/s | Compressed, 0.38 MB/s |
|---|---|---|---|
| 20 ms, 1% | 0.88 MB/s | Too much | Fits |
| 70 ms, 0.1% | 0.80 MB/s | Too much | Fits |
| 70 ms, 1% | 0.25 MB/s | Too much | 66% fits: 3,300 changes/s |

I had assumed that rules fill the log. About half of it is the controllers' writes of ceilings, which no window covered.

## Fewer bytes

I recorded every stream of a peak run, and compressed the messages again. Each cell is the ratio, with µs for each message.

| Stream | Mean message | S2, each alone | zstd, each alone | Deflate stream | zstd stream, fastest | zstd stream, default |
|---|---|---|---|---|---|---|
| The log | 2,557 B | 1.8 (4) | 2.0 (27) | 2.9 (33) | 3.8 (32) | **4.0 (30)** |
| The record store's log | 116 kB | 3.2 (157) | 4.4 (842) | 4.4 (590) | 4.7 (561) | **5.0 (630)** |
| Controller to store | 1,083 B | 1.5 (2) | 1.7 (25) | 5.2 (9) | 6.4 (9) | **7.0 (12)** |
| Api to store | 1,123 B | 2.6 (1) | 3.0 (25) | 4.5 (14) | 4.4 (14) | **4.9 (18)** |
| Store to controller | 312 B | 1.8 (0) | 2.0 (11) | 3.1 (8) | 3.0 (8) | **3.1 (10)** |
| Controller to gateway | 188 B | 1.4 (0) | 1.5 (8) | 2.0 (8) | 1.9 (8) | **2.0 (10)** |

The zstd streams have a window of 1 MiB; 128 KiB gave 3.7 on the log, and the next level 4.0 again. Compression is in package `stream`, so all these
links get it. It starts at a round trip of 2 ms, which the kernel reports, so loopback spends nothing: with and without all changes of this entry, three alternating runs of `peak` with 60,000 chargers on an idle machine had a
p99 of 10.8 to 11.6 and 10.8 to 11.9 ms, and 6.7 to 7.6 and 6.9 to 7.4 cores. The single slowest change was worse with them, at 30 to 43 ms against 21 to 26 ms. Sizes then depend on earlier messages, which an observer
of the links who can also write rules could use to guess those. The write streams carry the ids and fingerprints of tokens, not the tokens.

## Admission

| Option | Verdict |
|---|---|
| Request BBR | An unprivileged process may not, on stock Linux. |
| A window of commit rate × (least commit delay + a margin) | Not built. A disk whose fsync varies from 50 to 200 ms looks like a queue, and the window would shrink without end. |
| A second connection for safety entries | Not built. A follower can only append in order, so the entry would wait for its predecessors all the same. |
| Spreading the log over several connections | Not built. It multiplies the limit, but every loss still stalls the whole log, and compression met the targets. It is the next step for more than 3,000 changes/s at 70 ms and 1%. |
| **Room from the socket: congestion window / round trip × 80 ms, less the unsent bytes** | Chosen. It measures only the network, and the leader samples it every 10 ms. |

| Peak, with | 20 ms, 1% | 70 ms, 0.1% | 70 ms, 1% |
|---|---|---|---|
| Neither | p99 19 s, cut 7 s | p99 20 s, cut 5.6 s, 2,718 changes/s saved | Nothing saved |
| Compression alone | p99 218 ms, cut 154 ms | p99 536 ms, cut 268 ms | p99 16 s, cut 2.6 s, 4,152 saved, with timeouts |
| Admission alone | Not run | p99 976 ms, cut 410 ms, 2,702 saved | p99 2.5 s, cut 787 ms, 613 saved |
| Both | p99 193 to 200 ms, cut 121 to 142 ms | p99 503 to 535 ms, cut 243 to 280 ms | Cut 482 to 521 ms, 2,985 to 3,184 saved |

**Wrong guess.** I queued the controllers' writes as they came. With admission alone at 70 ms and 1%, they fill the link by themselves, and a controller repeats
what is unanswered, so changes never converged. A waiting write is now replaced by the next of its depot, which gave the 2.5 s above.

## The other links

**Heartbeats behind lists.** A member's heartbeats shared a gRPC connection with the answers to lists. Under `abuse` at 70 ms and 1%, the slowest safety cut
took 6.5 s, probably because api nodes took the leader for silent and dropped their write streams. With a connection for the heartbeats alone, it took 0.8 s.

**A lone packet.** TCP repeats a lost packet after about one round trip if a later one arrives, and otherwise after 200 ms more. So a ping follows a message that had
no predecessor within a round trip. At 70 ms and 1%, with 100 and 500 changes/s for 100 s, the slowest write fell from 798 and 801 ms to 524 and 601 ms. The slowest cut went from 208 and 357 ms to 294 and 295 ms,
which is noise, and a third pair of runs on a saturated machine was worse with the ping: 1,071 ms against 358 ms. The gain is not certain.

## The loss of the leader's zone

At 70 ms and 0.1%, with 6,000 chargers at 500 changes/s, the slowest change took 1.9 s, and a healthy controller expired: it needed three round trips to reach the new leader, and had 250 ms.
Its timeout now includes them, and the reports that a follower has received prove a successor before any session opens.
Each row leaves out one further change, in three runs:

| Without | Slowest write | Slowest cut | Slowest change |
|---|---|---|---|
| Nothing | 761 to 795 ms | 637 to 650 ms | 1,235 to 1,382 ms |
| Spare connections to every member | 855 to 928 | 937 to 993 | 1,343 to 1,450 |
| The pre-vote overlapping the timeout | 866 to 904 | 712 to 900 | 1,275 to 1,339 |
| Announcing a leader before its first commit | 797 to 842 | 636 to 926 | 1,304 to 1,399 |
| Overlapping read rounds | 765 to 785 | 921 to 1,032 | 1,178 to 1,662 |
| Skipping the first probe | 768 to 787 | 637 to 829 | 1,129 to 1,348 |

The last gains nothing here. It matters only when the voter's log is shorter than the winner's: one earlier run then took two round trips for its first commit, and the deterministic test has that case.

The target of 1 s is missed for the slowest change. From the loss, the election ends after 320 ms, the first commit after 395, the expiry after 480, and the first grants of a distant
new owner leave after about 780 to 880 ms. The changes that were on their way had started up to 300 ms before the loss. What is left to try: proposing the expiry together with the term's first entry (70 ms),
and the slow start of the connections that were idle, which probably costs one or two round trips.

Two faults appeared only in repeated losses:

- A returning controller got its first depots at its registration, five round trips before distant gateways could reach it. Changes took 1.15 s. In a cluster with distant nodes, the first move now waits for the next step of the balancing.
- Chargers whose owner and standby gateway were lost together were never told that they had one path left. The next loss, 10 s later, made them unreachable until it ended. A new owner now tells them.

With those fixed, and the chargers' [probes of their only path](second-path.md#a-second-failure), 13 losses at 70 ms and 0.1% followed each other after about 9 s, with 2,400 chargers on 4 shared cores.
No second loss was slower than a first, and no cut took over 0.71 s. Three had a change of 1.02, 1.06 and 1.12 s. By the logs, the lost controller expired 462, 359 and 718 ms after the loss, the last after an election of 637 ms.
By the protocol, an increase then needs about seven more round trips: the commit, the claim, the fence, the confirmation, a neighbour's cut and the ceiling. No single wait remains whose removal would leave a margin.
