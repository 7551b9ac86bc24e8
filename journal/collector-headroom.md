# Heap headroom by the cost of a collection

## Problem

[The earlier rule](adaptive-batching.md#the-heaps-headroom) kept memory low: 20 to 100% of the live heap, for a collection every 1 to 4 s. Memory has no target any more,
and with 600,000 chargers on machines of 32 GiB, collections were frequent enough to reach the p99. These are 30 s of metrics and 10 s of profiles of one run at 518ea461:

| Process | Live heap, about | Allocation | Collections | CPU time of one |
|---|---|---|---|---|
| A controller with 185,000 chargers | 800 MB | 48 MB/s | Every 7.5 s | 1.4 s in another controller's profile. This one's own goroutines assisted for 0.5 s |
| The store's leader | 500 MB | 350 MB/s | Every 0.9 s | 0.13 s |
| A gateway | 100 MB | 5 MB/s | Every 3.8 s | Not profiled. Its longest pause was 40 ms |
| An api node | 15 MB | 20 MB/s | Every second | 0.02 s |

A change passes through an api node, two stores, a controller and up to six gateways, so their collections add up. The runtime's source shows why spare cores do not hide one:

- Idle mark workers take every free processor, so a process competes with its neighbours for all cores.
- Such a worker looks only at its own run queue, the global one and the network. A goroutine that another has woken waits until that one blocks, and a timer until some processor looks for work.
- Go has no setting for idle workers.

## Options

| Option | Verdict |
|---|---|
| A fixed `GOGC` of 400 | Not built. An idle gateway would take five times its heap, and an api node with a large request would exceed the 6 GiB that the guide gives it. |
| A longer fixed interval | Not built. It gives a heap without pointers, which is cheap to collect, as much memory as a controller's. |
| Starting each collection by `runtime.GC`, far below the limit, so that nothing assists | Not built. Assists were under 3% of the marking in a run with scarce cores, and it would leave the idle workers. |
| **Headroom for which collections take 1% of a core** | Chosen. It is the allocation rate times the CPU time of the latest collection times 100, from 35 to 300% of the live heap. A scarce CPU gets 300%. |

One rule replaces the three of the roles. The headroom exceeds Go's default of 100% only up to a sixteenth of the memory of the machine or cgroup, so a small container keeps its earlier bound.

## Measurements

Single verified runs on 5 cores of a shared Xeon. Its disk was shared too, and stalls of `fsync` moved the p99 by more than these differences.

| Run | Convergence p99, ms | Safety cut p99, ms | RSS, MiB |
|---|---|---|---|
| `--scale 0.3 --zone-round-trip 2ms`, two seeds: the earlier rule | 25.7, 26.7 | 14.5, 23.8 | 1,472, 1,475 |
| The same with `GOGC=1500`, as a bound on the gain | 22.7, 23.9 | 16.8, 11.0 | 3,706, 3,698 |
| `--scale 0.75`, one controller, two seeds: the earlier rule | 25.6, 36.8 | 17.2, 20.8 | 1,723, 1,821 |
| The same with this rule alone | 22.6, **60.9** | 12.7, **57.7** | 2,689, 2,839 |

In the worse run the acknowledgements of writes had a p99 of 40 ms too, which points at the disk. So these runs do not establish the rule's own gain.
[With the other changes](stage-waits.md#results), the p99 fell in each of three pairs of `peak` on a quiet machine, for a third more memory.

## Growth costs too

The first version raised the headroom at once. With 600,000 chargers, a follower's applier was then about 50% busy in the samples of 2 s in which its RSS stood still, and 92 and 97% in the two in which it grew by 546 MB.
Snapshots ran in the same seconds, so that does not isolate the cause, but it suggests over 10 µs for the first use of a page on those virtual machines. Beyond 100%, the headroom now grows by 20 MiB a second.
That limit's gain is not measured, and the runs above did not have it.
