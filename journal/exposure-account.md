# One account of exposure

## The problem

Schedules, meters, totals and the cap history had each brought their own accounting. At fbd6c88 the controller had 8 definitions of
exposure, 4 types of step function and 6 tests of whether a cap holds. Ratings and enforced caps held in every check, but wherever two
of those disagreed, something else was wrong. A secured cap of 18 A was exceeded by 6 A for 19 s, vehicles stopped for current that nobody
could use, and the history showed 384 A on a panel that held 72 A. Each round of patches found more of the same.

## The model

- A grant, a reservation and a stored ceiling are one type, `ledger.Profile`: a current that never rises.
- A charger's `Account` has its reservations and its highest stored ceiling.
- A rating, a cap or a budget is a `Constraint` on one counter, from one breakpoint on.
- `ComputeExcess` is the only test of a constraint. Status, summaries, budget reports and the history call it.

The end of the readings is a breakpoint like a scheduled start, so a worst-case share is a stored step ceiling, and a successor knows it.
A stored ceiling of each circuit's sum replaces the enforced revision, which one edit or one blocked cap voided for the whole depot.

| First design | Built | Why |
|---|---|---|
| The end of a lease is an element of the steps | Two fields of the profile | A depot without schedules or meters then allocates no steps. |
| One order of all breakpoints | A start, and a flag for "after the readings" | Nobody knows whether a meter will fail before or after a start. |
| A clock jump shifts the steps' times | Each reservation counts the jumps since its grant | A stalled owner cannot tell its stall from a jump. |
| The history has each counter's peaks | It has each rule's excesses, measured from those peaks | Stored histories and their readers stay as they are, and uneventful time still costs nothing. |

The history's only dates are the store's times in confirmations. An excess may therefore read longer than it was, but not shorter.

Three costs follow from the model:

- A raised cap takes effect after one write, because S7 applies to the sum's ceiling.
- A change of a worst-case share needs a write. See the figures for `--meters` below.
- A base load that rises just before a start withdraws `secured` until the lower step ceilings are stored.

## A vehicle that arrives while its standby current is withdrawn

Take two runs. In one the charger stays idle. In the other a vehicle arrives less than one trip before the server sends the withdrawal. The
server has received the same messages in both, so it sends the same grant, and a charger that applies every grant stops that vehicle. Waiting or
asking first only moves that last trip. So no server can both withdraw standby current and never stop an arrival. Only the charger knows in time.

`Grant.requires_idle` lets it decide: a charger with a vehicle discards the grant. For OCPP the gateway does that as far as it knows of the vehicle.
Older firmware, and an OCPP charger that starts without asking, still stop until the next grant arrives. That stop begins no minimum pause.
There are two other ways to treat those chargers. Neither was built or measured.

| Option | Cost |
|---|---|
| Never give them standby current | Every arrival waits for a round trip, and none can start while the servers are unreachable. |
| Withdraw it only to admit another vehicle's minimum | The stop becomes rarer but remains. Each idle charger withholds its fallback from running vehicles: ten of them take 60 A of a 200 A circuit. |

## Wrong guesses

- **When a charger counts as silent.** 150 ms is less than one retransmission by TCP, and paused vehicles for nothing. With 2 s,
  a cap was not enforced within 1 s. Caps outside the safety tier now wait 600 ms.
- **A vehicle went 32, 0, 32 A** after an outage. Its charger's answer time included the outage, so a step seemed imminent long before it was.
  The shorter of the last two answers now counts.
- **Renewing a limit is no increase.** It is one if it moves a step later. With two meters, of which one had died before a restore, the new owner renewed
  26 A until the end of the live meter's reading, and 68 A were possible on a rating of 52 A. The simulation found that before the change was merged.
- **Ceilings tell what holds after a restore.** They are the chargers' maximums then, so every rating looked exceeded and vehicles were paused. Status and
  history say that they do not know, but the planner presumes that a cap which held still holds. That frees no headroom.
- **A budget below a depot's minimums means that vehicles must pause.** Often the store had only divided by an earlier demand. `Budget.fits_minimums` tells the two apart.
- **The store can clamp a report that counts unconfirmed ceilings.** That also hid a charger which ignores its limits.
- **Summing over a circuit's chargers is cheap.** On metered circuits it read every charger's steps for every measurement, and took 7% of the controller's time.

## Figures

The rewrite was meant to remove more lines than it added, and did not. Without tests and generated code it added 4,966 and removed 3,810, and the
controller grew from 12,034 to 12,907 lines. Ledger, authority and clock together went from 2,381 to 2,571. That includes behavior which did not
exist before: stored shares and sums, clock jumps, gaps and base load in the history, and the cases of P8.

These are single runs of real processes on a busy machine, for both controllers together:

| Load | fbd6c88 | Now |
|---|---|---|
| 10,000 depots, 990 fleet rules, then four scheduled fleet caps: memory | from 206 MiB to 14.3 GiB | from 223 to 372 MiB |
| The slowest of ten cuts meanwhile | 19.9 s | 18 ms |
| One depot with 1,500 circuits and up to one reading a second for each: six cuts | 8.3 to 13.0 s | 19 to 100 ms |

These are `ampgrant bench` at full size on an idle machine with 32 cores, alternating between the builds. Every run verified. The figures are the controllers' cores:

| Workload | fbd6c88 | Rewritten | Runs of each |
|---|---|---|---|
| `peak`, as first merged | 1.27 (1.15 to 1.31) | 1.32 (1.21 to 1.35) | 3 |
| `peak`, with fewer cache misses in a step | 1.22 (1.17 to 1.27) | 1.29 (1.27 to 1.33) | 4 |
| `peak`, with reused batches and adjacent accounts too | 1.29 (1.25 to 1.34) | 1.29 (1.27 to 1.31) | 3 |
| `peak --meters`, as first merged | 1.35 | 1.90 | 1 |
| `peak --meters`, with each share kept in its account | 1.35 | 1.73 | 1 |
| `storm` | 1.34 | 1.36 | 1 |
| `schedule` | 0.62 | 0.58 | 1 |

The differences in `peak` are about as large as the noise, and the first attempt gained nothing that could be measured. Its median convergence rose
from 5.7 to 6.0 ms, and the controllers' memory from 399 to 450 MiB. With `--meters`, the store also takes 2.09 cores instead of 1.79. Slack in
the stored shares might win some of that back, but was not tried. No cut was undone in two runs of `storm`.

### After the simulation's fixes

About 70 commits to the controller followed without a measurement. These runs of `peak --duration 15s` alternated in the same way, and each row had a machine of its own.
The host's noise moves all roles together, so the last column divides by the simulators' cores, whose work is the same in both builds.

| Build | fbd6c88 | That build | Runs of each | Difference, relative to the simulators |
|---|---|---|---|---|
| 8476402 | 1.18 (1.16 to 1.26) | 1.30 (1.25 to 1.31) | 3 | +4% |
| With less work for each `Status` (833f1e4) | 1.25 (1.16 to 1.28) | 1.23 (1.20 to 1.25) | 3 | +2% |
| cb4912a | 1.35 (1.29 to 1.49) | 1.38 (1.30 to 1.47) | 6 | +2% |

So the medians are within the noise, but the controllers probably still need 2% more. At cb4912a they use 482 MiB instead of 413, and the median convergence is 6.2 ms instead of 5.9.
Every run verified without an expired lease. So did three runs of `storm --duration 9s` at 8476402 and three at cb4912a, which recovered in 1.08 to 1.15 s.

The profile is flat, and most of a step is cache misses. The three savings were measured only together; the shares are from profiles before them.

- The reuse of batches had never worked: the stream reset each message before decoding, which dropped the kept memory. `Status` messages are now reused too. Decoding took 2.2%.
- A periodic `Status` no longer steps its depot.
- Serving a charger read its latest frame even if that was acknowledged, which took 2.0%.

A profile from a starved machine was useless. With a median convergence of 7 s, it showed mostly the handling of late chargers.

## A grant that revises a cut

A test on real processes sent a charger 12 A and then 14 A, while its earlier 32 A still counted and the circuit stood at 76 A against a cap of 70 A.
That looked like a cut undone, and S5 was worded as if it were. It is not: the others held at most 44 A, so the cap already held when the charger saw its limit rise.

## Clock jumps and stalls

A jump was tried on real processes, with a build whose `time.Now` adds an offset from a shared file (`go build -overlay`). Four chargers were under a secured total of 60 A.
One was cut off at 32 A, and the store's clock moved 15 s ahead, 3 to 12 s before the start. In all seven runs the other three stepped to 9, 9 and 10 A in time,
also when all servers' clocks jumped or both controllers were killed afterwards. `secured` is withdrawn for about 2 s after the jump, and a start within that time is not protected.

A stall of the owner's clock looks like a jump at every confirmation. The stored step delay grew each time, and each committed write reviewed the chargers that
awaited headroom, which made the next write due. One simulated schedule had 14,000 writes. The stored delay is now rounded up to whole seconds, which took a test's stall
of 10 s from 801 writes to fewer than 20. A successor counts late steps up to 1 s later for it. A least interval between writes would not do, since the stalled clock would have to measure it.
