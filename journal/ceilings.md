# Ceilings: tight, or with slack and written behind

## Problem

No grant may exceed the ceiling in the store (S7). With ceilings equal to the targets, every increase waits
for a second commit. The write overlaps the cuts' round trip, but on a fast network the commit (about 2 ms) is
the longer of the two. Each acknowledged cut then causes another write, to shrink the ceiling. At `peak` most
changes move many chargers by 1 A.

The cost of slack comes after a takeover: a charger that does not answer the fence within 1 s counts at its
ceiling for a lease, so the others lose its slack.

## Options

| Option | Writes |
|---|---|
| Tight (`baseline`) | Every change of a target or an exposure, at once |
| Slack (`4198e33`) | The ceiling is 4 A above the target. A write is immediate only if a ceiling must rise, a demand or the responsiveness changes, or a charger drains. The rest follows within 1 s. |

Both are values of `reconciler.Config`, and the deterministic simulation runs slacks of 0, 4 and 32 A.

## Measurements

`peak` for 12 s on an otherwise idle 32-core virtual machine, alternating, new seeds:

| | Tight | Slack |
|---|---|---|
| Convergence p50, ms | 5.7, 5.6, 5.4 | 4.8, 4.7, 4.5 |
| Convergence p99, ms | 11.0, 12.2, 10.6 | 9.0, 8.6, 8.0 |
| Store CPU, cores | 3.49, 3.44, 3.27 | 3.05, 2.98, 2.90 |
| Store memory, three nodes, MiB | 614, 617, 617 | 525, 522, 518 |
| Grants a second | 28,500, 27,900, 28,400 | 31,400, 30,100, 29,400 |

With slack, both controllers together send about 850 depot writes a second. We did not count them for tight
ceilings; the store's memory, which includes the log since the last snapshot, shows the difference.

`storm` for 9 s, which is where dips would show. The host was busy during four of the six runs, marked *.

| | Tight | Slack |
|---|---|---|
| Utilization, % | 99.54*, 98.88*, 99.70* | 99.55*, 99.68, 99.70 |
| Recovery, ms | 2,243*, 3,622*, 1,998* | 2,116*, 1,837, 1,835 |

One run with ceilings at each charger's maximum, on a heavily loaded machine, had a utilization of 99.05%. That
is within that machine's noise, so it decides nothing.

## Choice

Slack. It takes 2 to 3 ms off the p99 and 0.4 cores off the store, and the storm shows no dip that we can
separate from noise: most chargers answer the fence before it is overdue. The worst case is bounded at 4 A for
each silent charger, for 30 s. We did not take the maximum as the ceiling, although it would need almost no
writes: five silent 80 A chargers would then block a 400 A panel.

## Wrong guesses

- **Fewer writes would mean less work everywhere.** Grants rose by 7%. Faster increases are merged less often,
  and a large increase first took its 4 A of slack and then the rest. `1342aa0` removed that second cause.
- **A write that is sent anyway may as well carry every changed record.** In a busy depot that shrank ceilings
  which the next increase had to raise again. Since `8373b13` an urgent write has only the urgent records. In one
  pair of runs at 50,000 changes/s the leader allocated 11% less and used 9% less CPU. The number of writes did
  not fall, as we had hoped: 26,753 and 26,584 in 6 s.
- **Slack could be added to whatever the ceiling is.** An unfenced charger's exposure is its old ceiling, so
  each takeover would have added another 4 A. Only fenced, responsive chargers get slack.
