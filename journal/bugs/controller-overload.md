# Accepted load delayed safety cuts and expired leases

The nine cases below were found by the independent stress test, run by a model. Six are fixed, and three were fixed later, with [large work](../large-work.md) and [load shedding](../load-shedding.md).

## Measurements

Each figure is a run's slowest safety cut, against a limit of 1 s. cd1c64c and 4a07413 took turns on an idle AMD EPYC machine with 32 cores,
which ran up to three cases at a time, each on its own 8 cores. `TestFixedBugs` in `test/cases` runs the fixed cases.

| Case | cd1c64c | 4a07413 | State |
|---|---|---|---|
| `load-totals-feeder-updates` | Over 20 s, and all 2,000 leases expired, in each run | 0.01, 0.02, 0.01 s | Fixed |
| `load-totals-overlapping-updates` | 1.19, 1.79, 1.19 s | 0.26, 0.28, 0.33 s | Fixed |
| `load-bulk-topology-with-label-rules` | 1.78, 2.21, 2.06 s | 0.35, 0.36, 0.38 s | Fixed |
| `load-new-time-zone-with-daily-rules` | 1.05, 1.51, 1.33 s | 0.004, 0.005, 0.009 s | Fixed |
| `load-topology-rename-depot` | 2.33, 1.49, 1.43 s | 0.67, 0.83, 0.74 s | Fixed |
| `load-failover-many-depots` | 0.93, 1.19, 1.08 s | 0.59, 0.76, 0.62 s | Fixed |
| `load-failover-with-daily-rules`, 360,000 rules | 0.94, 0.99, 0.93 s | 0.81, 0.86, 0.78 s | No margin |
| The same with 720,000 | Not run | 1.54, 1.45, 1.42 s | Open |
| `load-batches-by-several-tokens` | 0.94, 1.10, 0.74 s | 0.85, 0.71, 0.87 s | Open: no margin |
| `load-controller-loss-under-load`, a core for each controller | 0.21, 0.57, 0.29 s | 0.33, 0.42, 0.29 s | This machine does not saturate them |
| The same with one core for all three | 6.6, 2.7, 2.8 s | 4.7, 5.1, 3.1 s | Open |
| That load before the failure | 1.30, 1.27, 1.70 s | 0.73, 0.76, 0.61 s | Fixed |

No other run expired a lease. Other machines of the same type were slower: with the same fixes for them, the batches once took 1.48 s, and 360,000 rules 1.14 s.
With a core for each controller and twice the offered load, one of six runs took 1.13 s, and none of cd1c64c's. Other cases ran beside that one.

01c642a ran all ten `load-` cases three times, four at once, and passed 28 of the 30 runs; cd1c64c passed 7. Both misses were in a run in which the host
delayed the machine's processors: the rename took 1.19 s (otherwise 0.97 and 0.75 s), and the loss of a controller 2.0 s (otherwise 0.43 and 0.50 s).
So the rename has no margin either.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A write of a total tested every total against every depot, and an edit every wide rule against every edited depot. | Indexes by label | `TestDepotIsTestedOnlyAgainstRulesThatShareItsRarestLabel` |
| Hundreds of small writes of totals, each with its own division, preceded a safety write in the log. | They enter it one entry at a time, and those that wait share one. | `TestWritesOfTotalsEnterTheLogInOneEntryAtATime` |
| A new time zone visited every daily rule. | Only a changed offset of a depot's zone does. | `TestNewTimeZoneVisitsNoRuleOfOtherZones` |
| A rename built a set of circuits for each charger. | They share one. | `TestChargersOfARenamedDepotShareTheirPossibleCircuits` |
| Nothing slowed writers when a controller fell behind its stream. | Routine lanes are throttled while a confirmation has been unapplied for 250 ms. | `TestLaggingControllerThrottlesOnlyRoutineWrites` |
| An owner of thousands of depots spent its time on confirmations. | It skips some, but not for a depot that has asked for one. At first it skipped those too, which held a takeover's first cuts. | `TestOnlyAnOwnerOfThousandsOfDepotsSkipsConfirmations` |
| Starting 7,500 epochs took 700 ms, of which 500 went to installing them, under a lock that the timers' scan and writes to gateways held. | Both now copy their lists and release it. | Only the case shows it. |
| The store decoded a takeover's rules on one thread. | Four do. | Only the case shows it. |

## What did not work

| Attempt | Result |
|---|---|
| Assign the depots with the latest safety rules first | Their cuts were still among the last. A first grant needs a confirmation, which follows the whole update on the stream. |
| Also throttle while a controller's steps are 250 ms late | One run of each on a busy machine gave 2.8 s with it and 1.5 s without. The late cuts are those of the takeover itself, which has half a core. |
| A budget for controllers' answers to status queries, as the store has | Built and dropped. Without it, 480 concurrent queries of a depot with 10,000 rules took a controller only to 130 MiB. |

What remains is the CPU time of one atomic entry, or of one update that carries every rule of a takeover. Splitting either changes the write path or the order of the stream.

## Cost

Saturated controllers accept fewer routine changes: 22,000 to 27,000 a second instead of 60,000 with one core for all, and some writes get 429.
With a core each and 130,000 offered, it was 45,000 to 58,000 against 56,000 to 59,000.
