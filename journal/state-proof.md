# A store proves its state before it serves

## A resume from a memory snapshot

A virtual machine that resumes from a snapshot forgets votes and acknowledgements, and its high-water mark forgets them too. With a lagging member it
formed a majority, and an acknowledged write was lost. The [earlier entry](bugs/memory-snapshot-rollback.md) argued that this cannot be told from a pause, and that a paused member beside
a failed leader must go on. But that is two failures, and P7 covers one. So a member with a gap in time now rejoins as after a reboot.

| How the machine resumes | Evidence | Threshold |
|---|---|---|
| Its clocks stand still | Each envelope carries the sender's [steady clock](store-clock.md), which is checked before its messages. | 1 s |
| As from a suspend | The boot clock gains on the monotonic one. | 1 s |
| Its clocks are set forward | No input for that long, which a stalled process has too | 10 s |

| Rejected | Why |
|---|---|
| The wall clock as evidence | A step by NTP would make healthy members leave. The peers' steady clocks show the same gap, and sooner. |
| 1 s for stalls too | With one member down for maintenance, a swap storm on another would stop the store until the first returns. |
| The clock in the peer status only | A vote or an append can overtake it. |
| Exiting, as after a disproved mark | A frozen store would need a restart, and a replay of its log. The core now leaves Raft and starts it again at the applied index. |

Two of my expectations were wrong. Statuses that had waited in a queue closed the gap 50 ms at a time, so the copy now remembers what it has
gained. And a follower that had not written since it copied the clock had none in its mark, and so was no witness after a restart.

**Cost.** A member that has stalled for over 10 s, while another is down, waits for that one. On real processes, a leader that had been stopped for 16 s was healthy again 0.6 s after it resumed.

**What remains.** A snapshot below those thresholds still loses a write, and no protocol can notice it. In one execution, A and B acknowledge a write that C lacks, B is rolled back by 0.1 s, and A fails.
In the other, B is paused for 0.1 s, nothing is written, and A fails. B and C have the same memory, disks, clocks and messages in both. A pause that short is ordinary
scheduling and no failure, so P7 requires them to elect a leader in the second. Then they do in the first. Lower thresholds only move that line, and make a busy member leave.
Only state outside the snapshot could tell the two apart, such as a hypervisor's generation id, and we had no machine with one.

## Divergence

Checksums were compared every minute and 5 s after an election. A diverged leader answered until then, and for ever if only one other member ran.

| Option | Result |
|---|---|
| A checksum at the start of each term | Rejected. It takes 125 to 129 ms for 600,000 chargers, and every failover would wait for it. |
| A checksum after each load of a snapshot | Chosen. The proof lasts across terms, and a member is not ready without it. |
| Wait for a majority's effects before each answer | Built and rejected; see below. |
| A rolling hash of effects in each peer status | Chosen. A divergence in a running process shows within about 50 ms of its first effect. |

The hash restarts at each checksum request, so members that loaded different snapshots can compare it. A mismatch only opens a dispute and requests a checksum, and
the existing majority rule then decides who exits. Lists are summed, not chained: a false mismatch from the order of a map would stop every increase in the fleet.

A majority can be wrong in the same way, as after the [joined fragments](../docs/upgrading.md#from-v030) of v0.3.0, and a leader may have lifted a cap before it was found. So at first any divergence held all limits
until an admin confirmed, which stopped every increase in the fleet for a fault of one follower's memory.

| When to hold | Result |
|---|---|
| Never, once a majority agrees | Rejected. A leader may have let an owner grant beyond the stored ceilings, and the upgrade from v0.3.0 would discard the one right state in silence. |
| Unless a replicated flag says that all members have once agreed | Rejected. Two members may load the same wrong snapshot afterwards, and the flag is part of the state in doubt. |
| Unless the member has confirmed a checksum of this very process's state, and has not led since | Chosen. It has then served nothing, and two running processes would have had to change alike. |

The leader also used to refuse reads from the first mismatch until the next checksum. It now goes on for up to 1 s while a majority that has not differed is running.
A wrong leader differs from both followers, and so is still disputed at once.

**Cost,** on a busy 32-core machine with 6 threads, old and new alternately:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkHashEffectsOfOneRule`, beside 7.5 to 8.1 µs for `BenchmarkApplyOneRule` | | 54 to 58 ns |
| `BenchmarkSafetyWriteBesideBatches/batch=1000`, 3 runs: 60,000 rules | 213 to 290 ms | 218 to 282 ms |
| The same: a safety write's median | 2.67 to 2.69 ms | 2.63 to 2.95 ms |
| `BenchmarkCommitLatency/7000x150B` with the clocks and gaps, 5 runs: median | 2.30 to 2.61 ms | 2.31 to 2.63 ms |
| The same: p99 | 7.8 to 11.5 ms | 7.4 to 17.6 ms |

Three earlier, shorter runs of the last had a p99 of 3.9 to 10.3 ms before and 3.5 to 24 ms after, with other jobs on the same disk.

## A running leader that diverges

It answers wrongly until the next comparison. `TestRunningLeaderThatDivergesIsReplacedAndGivesNoWrongAnswer` deletes a rule from its memory, and reads at once.

| Option | Result |
|---|---|
| Publish no effect before a majority has the same hash (the commit "Try answering only after a majority has the same effects") | Failed. The read was still wrong, because it has no effect to compare. `BenchmarkSingleSafetyWrite` rose from 2.0 ms to 24 ms in three alternating runs on a shared machine, probably because followers learn of a commit with the next heartbeat. At best it costs every cut another round trip between zones. |
| Run each read on a majority, and compare the answers | Not built. Reads, views and dry runs use the leader's clock and connections, and the one api node that compares can have the same defect. |
| A checksum before each read | Not built. It takes 125 ms for 600,000 chargers, and the state can change just after it. |
| Checksums as often as 0.5% of a core allows, between 5 and 60 s | Chosen. It shortens the time of wrong reads from 60 s to 5 s while a checksum takes under 25 ms, and the row stays a known fault. |
