# Allocation: the whole depot, or only what a change affects

## Problem

In a profile of `peak` the allocator took 0.29 cores, about 60 µs per call, mostly in cache misses and
`SortFunc`. The hottest depot gets 15% of all changes, and allocates serially.

`BenchmarkReplay` (`58512dc`) replays the rule changes and plug events of `peak` and `flip` over all 400
depots, and evicts the L2 cache before each call. A mean call covers 167 chargers in `peak`, where 40% of
the calls change a target, and 151 in `flip`, where 99% do.

```sh
go test ./internal/core/allocator -run '^$' -bench Replay -benchtime 1x
```

It gave 39 µs for the first allocator, so it still understates production, where L3 is contended too.

## Roofline

These are estimates from the code, not hardware counters. A call must read or write 60 bytes per charger:
table 16, policy 16, demand 16, sort key 8, target 4. That is 10 KB, or 1 µs at 10 GB/s. It needs about 120
instructions per charger: 20 for the order, 60 to admit against three counters, and 40 for one fill pass.
That is 2.6 µs at 2.6 GHz and three instructions per cycle. The floor is thus about 3 µs, set by computation.

## Measurements

Mean µs per cold call, as median (lowest to highest) of six runs. The versions alternated, at low priority
on a 32-core EPYC VM with a load average of 40 to 130, which explains the spread. Calls above 500 µs were
taken as descheduled and left out.

| Version | `peak` | `flip` |
|---|---|---|
| First allocator (`58512dc`) | 38.6 (35.9 to 53.0) | 52.2 (47.6 to 60.2) |
| Whole depot, five changes (`7e1a50b`) | 12.4 (10.3 to 16.1) | 17.7 (16.5 to 20.0) |
| Incremental, on top of that (`0914ce7`) | 7.7 (6.5 to 8.1) | 18.3 (16.0 to 20.3) |

Each change by itself, measured by taking only that one out of `7e1a50b`:

| Without | `peak` | Gain | `flip` | Gain |
|---|---|---|---|---|
| A 16-byte charger table with shared counter lists, for the layout's large structs and a slice each | 26.6 (19.8 to 32.1) | 14.2 | 39.4 (28.2 to 40.7) | 21.7 |
| Fill passes of several amperes, while no counter can run out | 17.8 (12.6 to 20.4) | 5.4 | 26.3 (21.4 to 31.6) | 8.6 |
| A bitset to put a priority in id order, for `SortFunc` | 15.7 (12.2 to 17.6) | 3.3 | 22.5 (16.2 to 26.5) | 4.8 |
| Ending the fill when the root is full | 14.3 (11.8 to 17.5) | 1.9 | 16.9 (15.7 to 22.7) | None |
| Sorting only changed keys and merging them, for `slices.Sort` | 12.7 (7.6 to 16.8) | None | 19.4 (12.4 to 25.3) | Within noise |

The merge was a wrong guess: Go's sort is already nearly linear on an almost sorted slice. It was removed
again, so the last row is the current code. The gain of the early end is within the noise too, but it is
three lines.

The result is four times the floor. In one run each, warm and cold calls of `peak` cost the same, so
misses no longer dominate. The profile is flat: fill 39%, admit 33%, order 16%. Going further would need
loops unrolled for a fixed tree depth.

## Incremental allocation

Recomputing a subtree is not exact: the transformer binds in nearly every depot, so an ampere freed on one
circuit goes to a charger on another. What can be exact is to prove that a change has no effect, and skip
it. `0914ce7` keeps the previous inputs, targets and headroom, and skips:

- a cap on a circuit that refused no charger, and that still holds the load;
- a cap on a charger that did not bind, and still does not;
- any change to an idle charger that leaves its standby current possible or impossible as before;
- a move between two priorities that the fill never reached, if headroom limited no admission.

A property test compared it with the literal steps after each of 60,000 single changes, and found no
difference.

## Choice

Whole-depot allocation. Incremental allocation is faster in `peak`, by 4.7 µs per change. That is 0.02
cores of a budget of 5, and 0.03% of the latency target. It gains nothing in `flip`. It also gains nothing
while an unresponsive charger needs a second pass with fixed loads, which is when load is highest. For that
it takes 36 bytes per charger and four proofs, and a mistake in one would leave a wrong target in force
until some later change. Reconsider it if one controller must take 50,000 changes/s, where it would save
0.2 cores.
