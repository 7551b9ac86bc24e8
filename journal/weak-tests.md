# Weak tests, and the mixed fault runs on one machine

An independent review of cd1c64c, run by a model, listed twelve weak tests.

| Gap | State |
|---|---|
| The long mixed runs had a loosened cap. | Repeated; see below. |
| The simulation edits no OCPP charger, and never combines meters, a clock jump and a stalled owner. | The edit schedules and two sequences do. The sequences [found an exceeded rating](bugs/stall-and-step-back-prolong-reading.md). |
| Three quirk cases may exceed their cap until all faults have ended. | All three are checked before the faults, and two until their quirk begins. |
| The verifier skips P4 and P8 under a total, and the oracle excuses any stop under a full one. | Unchanged. The history lacks the budgets. |
| The verifier skips stops near a fault and a change of a cap. | In one mixed run it had judged 269 of 16,480 stops, and now judges all. OCPP neighbours still count at their hardware maximum, so few stops in a mixed depot can fail. Raises near a start and OCPP expiries stay exempt. |
| After a missed jump, the oracle checks only ratings. | It excuses only scheduled rules, and `TestKnownFaults` runs those without the excuse. The verifier still compares no amounts beside a base load. |
| P7's check trusts the owner's receipts. | Unchanged. No other record shows whether an answer has left a gateway. |
| No latency is checked under `abuse` or a disk fault. | P7 is checked in the five disk faults, and P6 under `abuse`. Each passed 60 s at scale 0.02. |
| Pinned seeds stop reaching their faults. | `TestKnownFaults` has eight sequences, of which 11 to 180 schedules in 200 fail. An open seed must also keep P1, P3 and P5 to its end. |
| Tests skip without their tools. | `.ci/run` installs all of them. |

The other two are the [reviews of changed checks](check-reviews.md) and [tests on a busy machine](ci-duration.md).

## Mixed runs

`chaos --protocol mixed --scale 0.05 --duration 5m` ran on 32 cores that other tests kept at a load of 20 to 300.

| Seed | Commit | Faults | Result |
|---|---|---|---|
| 241 | 2c2feb5 | 17 | [The history counted a lasting excess as brief](bugs/gap-splits-excess-into-brief-ones.md). |
| 242 | 2c2feb5 | 20 | Passed |
| 243 | Between 0fd5b18 and 95bef3e | 23 | P7 took 1,202 ms at a load of 70, as gateways restarted 0.6 s after the controllers. Six changes in two depots took over 0.9 s. That fits the known wait for OCPP neighbours. |
| 245 | The same | 19 | P7 took 1,109 ms at a load of 99, after the leader had lost all clients. The new leader stood after 0.5 s. Two changes took over 0.9 s. |
| 244, 246 | The same, with `--meters` | 48 | Passed |
| 241, and 248 with `--meters` | 1a7d940 | 43 | Passed |

On a machine that ran only these three clusters, seeds 243 and 245 each passed 3 of 3 runs at 97ad424, and the seed of the next section 9 of 9. So did cd1c64c, in alternating runs.

## A recovered slow charger

`chaos --protocol mixed --meters --scale 0.05 --duration 45s --seed 19676` had missed P7 in 4 of 21 runs. At 90d73c9 it passed 19 of 20.
The other took 1,936 ms in a takeover, with 245 runnable threads. Chargers of both protocols in 14 depots were late, and the median of that second was 731 ms, so the load is the likely cause.

## Two mutations that random schedules miss

"S13 edit keeps the lower reservations of a draining charger" survived 100,000 schedules. Losing the owner's writes did not help: a write that is only sent already
lowers the usable ceiling, and the edit's higher one then restarts the charger from its record. The clause matters only if one edit moves a station and adds a connector
after a cut is acknowledged and before its ceiling is written. The sequence "correction after an unstored cut" catches it in 41 of 1,000 seeds.

"O6 no guard" needed 70,000 schedules. Three sequences with failed writes missed it in 1,000 seeds each, because the check after a boot or the repair before the next grant
writes a guard too. Neither follows the setup after a restore. With that, "failed write after a setup" catches it in 587 of 1,000 seeds.
