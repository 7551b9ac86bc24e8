# Failure detection in the store

The store decides when its leader and when a controller has failed. It has to be quick, since a safety cut must arrive within
500 ms of any single fault, and it must not mistake a starved or distant node for a dead one, since each failover adds work.

Unless it says otherwise, a figure is from one run of real processes on a shared, busy 32-core machine. "Before" is f5d0639.

## Heartbeats behind large entries

Each store's outgoing traffic was limited to 300 Mbit/s (`tc htb`). A client saved a safety cap every 20 ms while one large write ran.

| Write | Before: result, new terms, slowest cap | After |
|---|---|---|
| 100,000 rules, 19 MiB of JSON, refused when applied | 504, 5, 1,998 ms | 422, 0, 145 ms |
| 190,000 chargers, 27 MiB of JSON | 504, 5, 989 ms | 200, 0, 901 ms |

Two changes give this. Heartbeats, votes and beacons have a TCP connection of their own. That alone cannot help a safety write, because the
log is a queue: 48 MiB to two followers take 2.7 s. So a large entry also enters the log in fragments of 256 KiB, eight at a time.
I first planned to cut the Raft messages into pieces on the wire; with fragments in the log no message is large, so that was dropped. I did not
measure either change alone on the limited link.

What remains is the time to apply the entry. 100,000 rules take 0.36 s. 200,000 chargers with 113-byte ids take 0.6 s to add and 1.2 s to
replace, so an admin's largest legal topology write can still hold a safety write past 1 s. A fleet of 60,000 is under a third of that limit.

## Timeouts that follow lateness

A fixed timeout is either too long for a healthy cluster or too short for a starved one. Each peer's timeout is now twice its longest recent
silence, between one and four times the base, with a half-life of 5 s. A silence of four times the base was an outage and is ignored;
otherwise the resumption of a frozen node would slow the detection of the next fault. A phi-accrual detector needs a distribution of
arrival times, and stalls on a starved machine are rare outliers, so I kept the maximum.

With that, the controller's base timeout fell from 400 to 250 ms.

Every store and controller was stopped at random for 50 to 500 ms, about once a second, for 40 s, with 6,000 chargers:

| | New terms | Controller timeouts | Slowest enforced cap |
|---|---|---|---|
| Before | 8 | 12 | 826 ms |
| After | 1 | 2 | 1,461 ms |

The price is visible: a node that is known to stall is waited for, and a cap may meet several stalls in a row. With all servers at nice 8 on
one core beside 12 busy loops, neither build had an election or a timeout, so that experiment shows nothing.

**Wrong guess.** I adapted only the followers' timeout at first. The simulation still had 19 new terms in 20 rounds of stalls, because Raft's
CheckQuorum deposes a leader whose followers are late. It counts in ticks, so the leader now stretches its tick interval by the same factor.

A controller that is silent for longer, again and again, got its depots back each time. From its second timeout in a minute it now waits
2 to 30 s, unless no other controller is live.

**Wrong guess.** Four times the base is the whole second that P7 allows. In a fault run a controller was cut off for 546 ms, and again
2.8 s later. The second expiry took 854 ms instead of 226 ms, and convergence 1,045 ms. A controller's timeout is now at most three times
its base, which still exceeds the stalls of 500 ms above. I did not repeat that experiment. The election timeout keeps its bound.

## The leader and a controller on one machine

A new leader restarted every controller's timeout, so the two timeouts added up. Controllers now send heartbeats to every member, and a new
leader counts the silence that it saw as a follower. With both frozen at once, four times, on the demo fleet, the slowest enforced cap took
654 to 685 ms before and 331 to 359 ms after.

## The outage workload

60,000 chargers at 5,000 changes/s on an idle 32-core machine, three alternating runs with new seeds. Each cell is the range of the p99 in the worst
second, in ms. The later commit also has other changes.

| Fault | bf222f8: safety cut | Convergence | 36b549f: safety cut | Convergence |
|---|---|---|---|---|
| Controller frozen | 530 to 697 | 648 to 706 | 454 to 478 | 475 to 490 |
| Controller killed | 259 to 353 | 351 to 433 | 324 to 370 | 370 to 394 |
| Leader frozen | 174 to 338 | 363 to 378 | 310 to 346 | 330 to 360 |
| Leader killed | 84 to 132 | 103 to 176 | 87 to 94 | 120 to 133 |

A frozen controller leaves only about 20 ms of the 500. Of its time, 250 ms is the timeout, and the rest is the takeover of 30,000 chargers.

## Members 60 ms apart

Followers start their campaigns 25 ms apart. With a longer round trip both won their pre-votes and split the vote. A follower now yields, once, to
a peer with a better log or a lower name. All connections to the stores went through a proxy that adds 30 ms each way, and the leader was frozen six times:

| | Terms for each failover | Slowest write |
|---|---|---|
| Before | 2 to 4 | 806 to 2,074 ms |
| After | 1 | 586 to 733 ms |

A write takes 136 ms there without a fault, so the 500 ms target is not met at that distance: the timeout, pre-vote, vote, the leader's first
entry and the write itself are 250 ms and five round trips.

## Depots by work

A controller that joined last got the lowest ids, which were the busiest depots ([scale-out.md](scale-out.md)). Depots now move in the order of a hash
of their ids, and weigh their chargers plus the records that they change in 10 s. The leader commits that count, so the plan stays a function of the log.
A controller loses depots only above 125% of the mean load. The effect at 600,000 chargers is not measured.
