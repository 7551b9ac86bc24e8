# Batching as the load demands, and the runtime's settings

## Problem

At 935a1abd, `peak` took 5.8 times the CPU of its roofline, and half of all system calls only put threads to sleep or woke them. Prototypes with fixed
intervals of 4 to 8 ms saved 44% of the CPU, and tripled the latency. [An earlier switch](wakeups.md), `--save-cpu`, left that choice to the operator. Four roles
needed one rule that waits only when waiting pays.

## The signal

| Option | Verdict |
|---|---|
| The stage's own message rate | Not built. `peak` has the same rate on 32 cores and on 4, and must wait only on 4. |
| The time that the process's threads wait for a CPU (`schedstat`) | Not built. It needs a file for each thread, and in a virtual machine it includes the exit from idle, which is as long as a small message's work. |
| Pressure stall information | Not built. It describes the machine or a cgroup, not a set of pinned CPUs. |
| **The idle time of the CPUs in the affinity mask, and the process's own share of `GOMAXPROCS`** | Chosen. All processes on those CPUs read the same value without communicating. The second term covers a container's CPU limit. |

Scarcity is 0 up to 55% utilization and 1 from 80%, smoothed with a weight of 0.15 for each 100 ms. Batching lowers the utilization that it follows, so a threshold would
switch on and off. A proportional band settles: `TestScarcitySettlesWithoutOscillation` closes the loop with a model in which the first fifth of the interval gives half of the gain.

The intervals are 2, 4 and 8 ms at most, and end on one grid in each process, so that its stages share a wake-up. Processes do not share a grid: a change would
then miss each next stage's tick and wait for a whole interval, instead of half of one.

The first sampler parsed `/proc/stat` with package procfs, which was 3.8% of a gateway's CPU. Reading only the idle times takes 51 µs, or 0.45% of all servers' CPU.

Longer intervals gain little, and only on a busy host. These are `peak --server-cpus 4` for 20 s, in the setup [below](#the-runtimes-settings). The host delayed the machine's CPUs by 75, 49 and 1 s in the three runs.

| Safety; routine; commit, ms | Server cores | Convergence p99, ms | Safety cut p99, ms |
|---|---|---|---|
| **2; 4; 8** | 3.42, 3.49, 3.50 | 410, 193, 78 | 148, 103, 39 |
| 4; 4; 8 | 3.44, 3.39, 3.44 | 318, 148, 89 | 153, 71, 46 |
| 4; 8; 8 | 3.40, 3.38, 3.26 | 246, 154, 80 | 108, 70, 43 |

**The target of 50 and 25 ms on 4 cores is missed.** The servers need 85% of those cores even so, and most of that is each role's own work. Every hop then waits for a CPU, above all during a collection.

## What is left of the wake-ups

`perf` over all servers at scarcity 1, with 30,000 chargers and 5,000 changes/s on a busy 32-core Xeon, after all roles had adopted the intervals:

| | Share of the servers' CPU |
|---|---|
| The Go scheduler, with its `futex` and `epoll_pwait` calls | 12% |
| The runtime's monitor thread | 1.6% |
| Allocation; collection | 7%; 4% |
| `sendto`; `recvfrom`; `fdatasync` | 11%; 3%; 2.5% |

No setting of the runtime can therefore gain much more than a tenth.

## The runtime's settings

Three clusters ran at once on a 32-core AMD EPYC virtual machine, each with its servers on 4 cores and its load on 6, on shuffled cores and new seeds. The servers' cores were 75 to 90% busy. Every listed run
verified. Each cell has one figure for each run. The host delayed the machine's CPUs by 1 to 104 s in all during a run; one more, with 3,041 s, did not connect and is left out.

| `--scale 0.7`, 15 s | Server cores | Convergence p99, ms | Kept |
|---|---|---|---|
| Unchanged | 3.39, 3.39, 3.37, 3.38, 3.42 | 115, 116, 124, 91, 102 | |
| `GOMAXPROCS` 2 once the fleet is connected | 3.21, 3.21 | 185, 151 | No |
| 1, and 2 for stores | 2.97, 3.02 | 138, 128 | No |
| Huge pages for the heap, by `madvise` | 3.35, 3.30, 3.36 | 107, 78, 161 | No |

| `--scale 0.85`, 20 s | Server cores | Convergence p99, ms | RSS, GiB | Kept |
|---|---|---|---|---|
| Unchanged | 3.42, 3.45, 3.48 | 191, 148, 102 | 2.3 | |
| Kernel time slices of 0.3 ms instead of 2.8, by `sched_setattr` | 3.50, 3.51, 3.62 | 219, 312, 140 | 2.3 | No |
| Up to 256 MiB of heap headroom for each process | 3.46, 3.47, 3.51 | 134, 139, 95 | 4.6 | No |
| Both | 3.52, 3.51, 3.52 | 200, 217, 145 | 4.7 | No |
| Both, and huge pages | 3.51, 3.51, 3.51 | 222, 165, 101 | 4.7 | No |
| Both, and `GOMAXPROCS` 2 | 3.33, 3.42, 3.34 | 261, 236, 231 | 4.6 | No |

- **A `GOMAXPROCS` that follows the load** was not built, since even its best fixed values lose. They save 5 to 11% of the CPU, but a collection or a long task then holds half or all of a process's processors. Go has no setting for spinning but this one.
- **Huge pages** gain 0 to 2%, and need a scan of `/proc/self/maps` because Go has no call for them. A host whose setting is `always` gets them anyway.
- **Short time slices** were a wrong guess from one run on the Xeon, which gave 35 ms against 45. A timer slack of 0.5 ms, to slow the monitor thread, changed nothing there.
- **Collections are the tail on scarce cores.** On the Xeon, with 36,000 chargers on 3 cores, the p99 of most quarter seconds was near 20 ms, and that of a few 40 to 110 ms. A controller's collection
  took 110 to 175 ms there, every 6 s, and its idle workers take every CPU that its neighbours need. But twice the memory bought only a seventh of the p99.

## The heap's headroom

With spare cores the opposite trade is the better one. A gateway allocates 3 MB/s on a live heap of 55 to 70 MB, so the default keeps half of its heap for garbage. A server now aims at one collection in 4 s, with
35 to 100% of headroom, or up to 24 MiB for a small heap. A burst of allocation restores 100% within 0.2 s, and so does a scarce CPU.

`peak` alone on the EPYC machine, in alternating runs of 15 s:

| | RSS, MiB | Server cores | Convergence p99, ms | Safety cut p99, ms |
|---|---|---|---|---|
| `GOGC=100` | 2,501, 2,490, 2,557 | 6.04, 5.73, 5.80 | 12.2, 10.9, 11.2 | 7.2, 8.7, 6.7 |
| **Adjusted** | 2,339, 2,322, 2,316 | 6.10, 5.69, 5.83 | 11.6, 11.1, 10.9 | 7.2, 7.7, 7.8 |

That is 8% for nothing. RSS is the highest sample, and these runs start seconds after all chargers have connected. The stores allocate enough to stay at 100%.
