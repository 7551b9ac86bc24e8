# The verifier

Every figure and every claim about P1 to P5 rests on the verifier, so it has to be independent of the
controller, exact at each event, and fast enough to run after every benchmark.
[docs/history.md](../docs/history.md) has the resulting definitions. All timings are from one shared
32-core AMD EPYC machine.

## Recording must survive SIGKILL

The grants that matter most are the last ones of a controller that is killed: they are in flight, and
its successor does not know them. A buffered writer loses exactly those, and a `write` for each event
puts a system call on the grant path. Neither was built.

The writer encodes into a shared memory mapping and then advances a size in the header. A goroutine
extends the file ahead of it with zeros, since a sparse file would turn a full disk into SIGBUS.
`Record` takes 151 ns, with the timestamp, and allocates nothing. The size in the header also separates
a kill, which can only leave ignored bytes, from corruption, which is an error.

Written pages of the mapping counted toward the controllers' RSS, 60 MiB more each minute at `peak`. The goroutine that
extends the file now drops the complete blocks with `MADV_DONTNEED`. They stay dirty in the page cache, so a kill still loses nothing.

## When does a grant raise an exposure?

"No grant raises a sum above an applied cap" cannot be checked on true exposures alone. An owner cuts a
charger from 20 A to 6 A, the target changes, and it sends 10 A before the acknowledgement arrives. To
the owner that is still a cut. At the charger it is a rise from 6 A.

| Definition of a raise | Raises above a cap, `peak` at scale 0.05: `none` | `cellular` | `lossy` |
|---|---|---|---|
| Above the true exposure | 0 of 13,784 | 93 of 17,444 | 108 of 18,339 |
| Also above what the owner still had to count | 0 | 0 | 0 |

The second is the choice. It needs nothing from the controller but `seen_clock`. The exemption does not
apply to ratings or to enforced caps.

A wrong guess caused a false alarm on `cellular`: that a `Status` reports the last state at or before
its clock. Several grants can be applied within one microsecond, and their reports then carry
consecutive clocks.

The repair, one `Status` for each state of that microsecond, was a second wrong guess. One `storm` run on `cellular`
reported a single violation, and its history was not kept. Six more at full scale and 13 at scale 0.05 had none. At scale 0.15
with 2,000 changes/s, confined to four cores, three of twelve runs had one or two of `raising_grants`. In the one traced, a charger
at 20 A answered a resent `Fence` and applied a cut to 13 A in the same microsecond. That answer has no state. The verifier took
its echo for the cut's acknowledgement, and so the next grant, of 19 A, for a raise. Each state now records the clock of the
preceding `Status`, and with that field the same twelve histories have no violation. That the lost run had this cause
is likely, since a full-scale history showed the same misreading below a cap, but cannot be proved.

The exemption stops at what the owner could know. In a `majority-loss` run, a charger's 80 A lease
expired, and its `Status` said so. After the outage the owner sent 26 A, which took the transformer to
1,209 A under a new cap of 1,200 A. Exempting the expired grant was considered and rejected, because
the owner had echoed the `Status` that showed 6 A. The reconciler was fixed instead.

## When does a write enter the reference?

Writes are ordered by version and plug events by time, and no event records the commit. The two
candidates are the ends of the interval in which it must lie. Both were run on the same histories, at
scale 0.05:

| History | Figure | Earliest (sent) | Latest (first reply or grant) |
|---|---|---|---|
| `peak` | Convergence p99 | 18.4 ms | 18.4 ms |
| `failover`, all changes | Convergence p99 | 61.3 ms | 69.4 ms |
| `brief-majority-loss` | Safety cut p50 | 136 ms | 181 ms |
| `peak` | Mismatch | 0.26% | 0.13% |
| `brief-majority-loss` | Mismatch | 5.6% | 1.9% |

With the earliest time, a change that a later one reverts counts as converged while the store is down
and has saved neither. The latest time is the choice, since latency is the main figure and P4 speaks of
saved rules. The cost was not expected to be this large: mismatch and utilization do not include the time
in which a write waits for its commit. Latencies do.

## Linearizability of 300,000 writes

Porcupine's search is exponential in the number of concurrent operations, and its cache is quadratic in
the length of a history. A model that only requires increasing versions would find its mistakes late,
when a skipped write returns. The model therefore requires each write to follow its exact predecessor
in version order, and a rule's history is split at instants with no request in flight. All of P2 takes
0.2 s for 30 s of `peak` at full scale.

## Clocks

Three real histories at scale 0.05 were rewritten with an offset of up to 50 ms and a drift of up to
80 ppm for each process, the load generator included.

| History | True p99 | Uncorrected: p99, false violations | Corrected: p99, false violations | Reported error |
|---|---|---|---|---|
| `peak` | 18.4 ms | 55.4 ms, 2,087 | 18.3 ms, 0 | 1.4 ms |
| `hub` | 25.7 ms | 55.4 ms, 4,674 | 25.4 ms, 0 | 1.3 ms |
| `peak`, `lossy` | 326.5 ms | 273.3 ms, 4,750 | 327.9 ms, 0 | 10.1 ms |

The plan was to bound every offset from both sides by causality. That fails for a host with only a load
generator, because no recorded event of a controller precedes a request. Its one bound would make the
fastest write reach a controller in no time, and so shorten every latency by a commit. The verifier
assumes instead that the fastest grant is as fast as the fastest acknowledgement, limits that correction
to 100 ms so that a delayed controller still fails, and warns. A simulator on that host makes the
assumption unnecessary.

### Receipts

At 600,000 chargers on separate machines, P1 reported 212 excesses within the clock error
([scale-out.md](scale-out.md)). The only bound from charger to controller was a grant that echoes a `Status`, and
such a grant seldom leaves at once. The middle of a range that is loose on one side put increases before their cuts.

| Option | Result |
|---|---|
| Delay each grant by the clock error | No false alarm, but it hides the real 1 ms excess of `TestClockOffsetsHideNoViolation`. |
| Record a sample of receipts | Not built: an acknowledgement can be faster than every sampled one. |
| Record each `Status` that lowers an exposure | The choice. Every acknowledgement that a controller relied on is then a bound. |

The controller chooses what to record, but a record only states that a `Status` had arrived. A controller that releases
headroom too early thus gains nothing. `TestReceiptsOrderACutBeforeTheIncreaseThatWaitedForIt` has the false alarm
without receipts and none with them.

## Speed and memory

`go test ./internal/verify -run NONE -bench Check` verifies 300,000 writes and 4.3 million events on
60,000 chargers in 4.1 s. The reference allocation takes most of the CPU time. It adds one ampere at a
time and stays that way, because it is the specification against which the fast allocator is judged.
A depot is replayed on one core, so the hottest depot sets the wall time.

Loading into growing slices spent three quarters of its CPU time on copying and page faults. Fixed
blocks, and exact capacities for each charger, gave these figures on 6.2 million real events, in three
alternating runs on an overloaded machine:

| Loading | Wall time | Peak RSS |
|---|---|---|
| Growing slices | 9.2 to 10.6 s | 1.8 to 2.3 GB |
| Blocks | 7.7 to 8.6 s | 1.5 to 1.6 GB |

Streaming the history was not built: events of one depot come from many files, and the order of writes
is known only at the end. zstd reduces that history from 359 MB to 129 MB, and a tenth of its depots to 21 MB.

## The history of a running cluster

On two cores, an end-to-end test reported limits "which no controller granted". The verifier had opened a controller's file
before a simulator's, and both were still growing. It now leaves out what its own host records after it has started. With one
thread against a running benchmark, 6 of 8 checks had that false alarm before, and none of 8 after.

That repair covered one of three causes. A write is recorded with its reply, so its effects can be in a history that lacks it. And
files that are copied from a running cluster end at different times, whatever their hosts. With `peak` at scale 0.05 and 1,500 changes/s,
copying the files 50 ms apart gave 98 to 430 false violations of P1 and P5 in each of ten checks. A write in flight caused none in ten
checks of the open files; `TestEffectsOfAWriteInFlightAreSkipped` constructs it.

| Option | Result |
|---|---|
| End every history at its earliest file end | Not built: one killed process would exempt the rest of a finished history. |
| End a running history one request timeout early | Not built: the generator repeats a write with unknown outcome for up to 78 s. |
| Discard the violations after a cutoff | Not built: the checks of P4 at the end, and every figure, would still use incomplete events. |
| Find a cutoff, and load the files again up to it | The choice. None of ten checks of copies and ten of open files had a violation; they skipped 657 to 2,759 events. |

A `flock` shows that a file has a writer, so a finished history is no longer subject to any comparison with the verifier's own clock. A
`write_start` marker shows a write in flight. Earlier versions ignore it, so the format version stays 2. The costs are one more event for
each write, a second loading of a running history, and the flag `--running` for copies, which look exactly like the files of killed processes.

## Two false alarms from an overloaded chaos run

- A cut to 0 A was addressed to a boot that had already ended, and the next grant repeated the fallback of 6 A. That was
  reported as a cut undone, although the charger held 6 A throughout. A grant for an earlier boot now counts only if it was applied.
- A fence arrived while a grant was in its apply delay. Both came into force in one state, which has only the fence's key, so the limit
  seemed to have no grant. The verifier now finds that grant by its expiry, version and limit. One that follows the fence still fails.

## Two false alarms that repeated

- `hub` at scale 0.02 failed `changes_converge` in every run. Its last write admitted a vehicle whose 6 A a slow charger still held, and the history ended 0.3 s
  before that charger applied its cut. The reference takes a slow charger for a fixed load, and so pauses a third vehicle at once, which P8 forbids.
  Exempting the last changes would have left them unchecked. The run now waits 5 s longer instead, and the vehicle starts 5 ms after the cut.
- With `--meters`, `chaos` failed `history_invents_nothing` in 5 of 12 runs. The history rightly had a cap of 153 A as exceeded by a base load of 300 A,
  but the verifier computed no excess on such circuits. It now does, as a cause only. It cannot compare the amounts, because it does not know when a reading was saved.
