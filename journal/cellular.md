# The tails on cellular links

## Problem

In runs of 10 to 12 s, the p99 of `peak`'s safety cuts on `cellular` was 185, 192 and 208 ms against a target of 200 and an ideal
of 150. The hub's plug-to-limit was 389, 470 and 503 ms against 500 and 311 to 386. On `lossy`, safety cuts took 306 ms against an ideal
of 243. Each of those p99s is about the third slowest of 250 to 350 samples.

All figures below are p99s in ms at 60,000 chargers, unless stated otherwise. The 32-core machine was shared, with a load average of 15 to 30.

## Method

A temporary copy of the verifier listed, for each cut and each arrival, the charger whose limit ended it, and when each of that
charger's grants was sent and applied. It also computed a **floor** from the reference replay, with 20 draws of the delay model for each change:

- For a cut: every charger above its reference target gets its cut at once, until the cap holds.
- For an arrival: one uplink, the slowest round trip of the chargers whose targets fall, and one downlink.

The floor has no commit, CPU time, loss or in-order delivery. It ignores later changes, which can end a real wait early, so a run can be below it.

The model and the measurement are as specified. Grants sent at least 400 ms after their predecessor took 36.1 to 37.4 ms at the median and 120 to
123 ms at p99, against 35 and 120, in about 150,000 samples a run. Heartbeats do not enter the simulated link. The verifier's
definitions match the benchmark's, and nothing in either was changed.

## Safety cuts on `cellular` are at the floor

| Workload, 60 s, seed | Early resend | Measured | Floor | Floor with the run's commit times | First 10 s |
|---|---|---|---|---|---|
| `peak`, 101 | No | 169 | 174 | 180 | 228 |
| `peak`, 601 | Yes | 186 | 175 | 178 | 201 |
| `peak`, 602 | Yes | 188 | 175 | 182 | 201 |
| `hub`, 102 | No | 176 | 175 | 178 | 202 |
| `hub`, 603 | Yes | 167 | 172 | 175 | 201 |

| What the slowest 2% of these cuts waited for | Count |
|---|---|
| The link's delay of the cut itself, which left within 10 ms of the commit | 135 |
| A grant that was sent more than 10 ms after the commit | 4 |
| In-order delivery behind an earlier grant | 2 |
| A commit of more than 30 ms | 1 |

A cut ends with the slowest of its chargers. The p99 of the slowest of n delays is 120 ms for n = 1, 147 for 3, 180 for 10 and 251 for 100.
Our cuts involve 4 or 5 chargers at the median and about 100 to 150 at p99. The ideal's 150 ms is therefore below this workload's floor. Its simulation
presumably had smaller cuts, as it also had [fewer grants](wakeups.md#wrong-guesses).

Cuts are largest in the first seconds, when the safety rules get their first values. Two runs of 10 s had 7 and 8 chargers at the median, floors of 187
and 193 ms, and measured 189 and 199. **A short run will often miss 200 ms with any controller.** The target is met at the default 60 s.

The guess was that renewals and needless grants delay cuts on an ordered link. They account for at most 2 of the 142.

## The hub is near the ideal

| Runs of 60 s | Measured | Floor |
|---|---|---|
| The fleet, seeds 102 and 603 | 317, 396 | 296, 331 |
| The hub depot's events alone, seeds 401 to 406 | 323, 312, 384, 389, 371, 396 | 300, 310, 334, 339, 330, 333 |

The seed decides whether an arrival pauses one vehicle or takes 1 A from each of six, which gives the two groups. The 10 s intervals of these runs range from 270 to 500 ms,
which covers two of the three short runs and nearly the third.

The slowest arrivals of the first group had slow draws on their four trips. In two short runs of the second group, the cut that finally made room was often sent 140 to 220 ms
after the owner knew of the arrival. Earlier headroom goes to increases that have waited longer, as the design requires.

We tried serving paused vehicles first (`86f50c6`, reverted). The median gained and both tails lost, on the hub depot alone:

| Seeds 403, 404, 406 | Plug-to-limit p50 | Plug-to-limit p99 | Convergence p99 |
|---|---|---|---|
| **Longest-waiting first** | 170, 170, 167 | 376, 362, 392 | 301, 272, 266 |
| Paused vehicles first | 158, 153, 155 | 439, 414, 412 | 638, 490, 481 |

An earlier set of the second row was as bad, and coincided with slow commits. Under constant arrivals, the increases that are passed over have no bound on their wait.

## A lost safety cut waited for a round trip

On `lossy`, 50 of the slowest 61 cuts of three runs waited for the resend of a lost grant. That left after 1.5 round trips, or after up to 400 ms
when the depot counted as congested, which a cut of an eighth of its chargers causes by itself. This was the product's fault.

A safety cut is now resent once after 25 ms, whether or not it was lost. The runs of one seed alternated:

| `peak`, `lossy` | Before | Early resend, unless congested | Always (`70cffe8`) | **For rules of one depot** |
|---|---|---|---|---|
| 25 s, seeds 201 to 203 | 229, 273, 245 | 262, 271, 276 | 178, 175, 166 | |
| 40 s, seeds 204 to 206 | 277, 228, 244 | | | 186, 166, 171 |
| The slowest cut of those | 524, 515, 463 | | | 271, 222, 275 |

Single runs of 60 s took 274 ms before (seed 103, with commits of up to 430 ms in its last second) and 186 ms after (seed 604).
That is the floor of a link without loss, and below the ideal, which the benchmark gives as 243 ms. Loss now explains 3 of the slowest 62. Keeping the congestion rule gained nothing, since the
cuts that are most likely to lose a grant are the large ones. The cost is 1.2 to 1.5% more grants, and none where the acknowledgement takes less than 25 ms. Convergence did not change (358 to 362 ms).
Over real TCP a lost segment is retransmitted rather than dropped, and the gain there was not measured.

A fleet-wide safety cap caused about 40,000 such resends. We added one to 6 s of `peak` on `cellular`:

| | Before | Always | **For rules of one depot** |
|---|---|---|---|
| Grants/s | 35,300 | 42,000 | 36,100 |
| The slowest cut | 509, 470, 521, 552 | 722, 660, 542, 420 | 516, 654, 413 |
| The second slowest | 187, 198, 178, 177 | 217, 216, 177, 207 | 196, 190, 184 |

The first two pairs suggested a cost of 200 ms, and the later ones show that the slowest of so many delays varies as much by itself. The exemption
stays for the load that it avoids. A lost cut of a fleet or label rule therefore waits as long as before.

## On a starved machine

A first final series of `dbfa5ac` ran beside the fault tests, at load averages of 60 to 110 on 32 cores. That was a mistake, and it was repeated on the idle machine.
Three of its runs violated P4, with a convergence p99 of 2.2 and 3.9 s in `hub` and 10.7 s on `lossy`, and one run of `peak` took 844 ms. `baseline` took 1.1 s or more beside them.
No other promise was violated, and no lease expired. The ratios in [the table](../docs/performance.md) are from that series' later pairs, at load averages of 20 to 40.

## Left

- Other lost grants still wait for their resend. The slowest change on `lossy` took 0.6 to 1.8 s, with or without the early resend.
- Plug-to-limit in `peak`, which has no target, is 385 to 398 ms against a floor of 352.
