# A starved leader and full disks

## Problem

A store leader with a tenth of a core kept its quorum, at a convergence p99 of 0.9 to 2.7 s. With all disks full, the stores exited 27 times in 22 s.

## A slow leader

| Signal | Verdict |
|---|---|
| Commit latency | Not built. A follower has no figure to compare, and distant zones or a large batch raise it on any leader |
| The share of ticks that a member misses | **Chosen.** Leaders and followers measure it alike, whatever takes the CPU away |

Load can stall each leader in turn while the followers look healthy. A member whose stall ends with its leadership therefore goes on reporting it for 5 minutes.
One whose stall lasts as a follower does not, so it can lead again as soon as its machine has recovered. In the simulation, such a load causes two transfers in a minute.

With 15,000 chargers at 5,000 changes/s, there was one handover, within the first second: convergence p99 417 ms, slowest cut 401 ms, no failed write.

Two surprises: the first window started at time 0 and so marked every new process as stalled. And Raft's time counts ticks, so an idle starved leader
sends its heartbeats ten times later and loses an ordinary election. Only a leader with entries to send keeps its followers.

## Full disks

| Option | Verdict |
|---|---|
| Skip snapshots, and use the log's preallocated 128 MB | Not enough by itself: ceilings keep being written, so it only delays the exit |
| A named ballast file | Not built. Every copy of the directory would carry it, and it would block the repair of a torn log after a crash |
| An unlinked file, freed for each snapshot and allocated again once the old checkpoint is deleted | **Chosen** |

With all disks filled for 25 s at 6,000 changes/s, no store exited, the slowest cut took 23 ms, and routine writes got 429 until the space returned.

The reserve is free while a snapshot is written, so a process that keeps writing can take it. Snapshots are then retried each second, and the store exits when its log's segments are used up.
Writing the checkpoint into the reserve itself would close that gap, but the WAL library creates its own files.
