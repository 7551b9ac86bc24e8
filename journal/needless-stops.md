# Needless stops that stay

These rows of the known faults were examined again. Those that could be fixed have files in `bugs/`.

## A stop that a cut-off charger has missed

**Tried:** While a cap outside the safety tier was pending, an unanswered stop was replaced by a grant of the new target with `forbids_increase`.
A charger that had applied the stop would stay at 0 A, and one that had missed it would keep charging. Two chargers that returned together then went from 32 A to 10 A without a stop.

**Result:** 4 of the first 5,000 schedules of a sweep violated the rule of admission. In seed 93000430 of `TestPlanSchedules`, the charger had applied the stop, and its acknowledgement was in transit.
The new grant of 8 A then raised the sum of the unexpired grants from 20 A to 28 A under a cap of 22 A. P1 counts every unexpired grant, and the owner cannot tell that case from a lost stop. The change was dropped.

It would not have removed the row either. A stop that is in transit cannot be recalled, and the first charger that returns must stop while a silent neighbour's limit fills the cap.
A single charger that returns already gets its new limit, because its neighbours have made room for it.

## Rows that were not changed

| Row | Why it stays |
|---|---|
| Firmware without steps keeps a lowered fallback before a scheduled cap | It has one fallback for now and for after the start. If it were raised and the charger were then cut off, the cap would be exceeded although it could have held. |
| A vehicle plugs in just before a stopped meter's last reading ends | Its neighbour holds the whole worst-case share until it has acknowledged a cut, so the step cannot rise sooner. Withdrawing standby current from a late meter would also withdraw it from every slow one. That was not tried. |
| An edit raises the `settle_seconds` of a cut-off charger | By the new value, its vehicle may really draw its limit after the readings end, so a neighbour that lives on its worst-case share must yield. Only the longer wait after a takeover is needless. The stored record would have to keep a postponed step for that, which was not tried. |
| An edit lowers the `max_amps` of a charger that ignores its limits | Such a charger may ignore a derating too. Trusting the edit [has put 64 A on a rating of 48 A](bugs/lower-max-amps-frees-overdrawn-current.md). |
| A draining 2.0.1 charger contradicts its stop, and then reports nothing | The gateway already triggers a `TransactionEvent` on each connection. Without an answer, a charger that has stopped looks like one that still draws. |

## Restores

Three rows seemed to describe only the accepted cost that nothing rises until a restore is confirmed: a step whose cap is deleted or lost, a step that could rise because vehicles have left, and a worst-case share of 0 A when a meter stops.
They were moved to the [manual](../docs/backup.md#stops-while-nothing-rises), and later [listed again](narrowed-promises.md), since their limits fall. `TestStepOfADeletedCapRisesOnlyAfterTheConfirmation` shows that the confirmation ends such a stop.
The other rows stay, because in each a limit falls that no step foresaw, or stays low after the confirmation.

## Seeds

Three seeds of `unfixed_passing_seeds.txt` that had no cause were replayed at 36b2eb8f, where they fail. Only the ends of their traces were read.

| Seed | What the trace shows |
|---|---|
| 3538025486 | An OCPP charger's standby current is withdrawn just after a stalled link recovers, while its owner still takes it for idle |
| 3548011160 | An OCPP charger whose limit is unknown after a restore is sent 0 A for a minimum pause |
| 3522062773 | A vehicle at an OCPP charger gets a worst-case share of 0 A beside a silent neighbour |

Seeds 13000017383, 14100010935 and 14100015918 already pass before the first of them was listed. The seeds that 83837695 added were not replayed. The others have a cause in `bugs/`.
The 22 failures of the sweep of 442,000 schedules cannot be traced one by one, since their seeds are not listed.

Three new sweeps with about 104,000 schedules found no violation of P1, P3 or P5. The last had 42,480 schedules at 5646ed81, from seed 96,000,000, and three failing seeds, which the [simulator's page](../docs/simulator.md#results) lists.
Each also fails before these fixes, and matches a listed cause by the end of its trace. In 96000256 the cap still read `secured` for 3 s after the correction, and why it did was not traced.
A shorter sweep found seed 93000142 of `TestMeterSchedules`: a meter stops in an unconfirmed restore, and reports again 45 ms before a step to 0 A.
