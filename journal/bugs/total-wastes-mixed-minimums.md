# A total pauses vehicles that fit, if a depot's minimums differ (open)

- **Case:** `connect6-total-wastes-mixed-minimums`, found by the sixth independent test of the connectors, run by a model.
- **Symptom:** Under a total of 34 A, four vehicles with minimums of 6 A charged, and four stayed paused although another fitted (P8). The dry run paused three.
- **Cause:** A demand has only the lowest and the highest minimum of its depot, so a share can end between two vehicles. The running ones then take its rest.
- **Tests:** `TestMixedMinimumsPauseNoVehicleThatFits` and the script are expected to fail.

We tried two changes on the division alone, with 10,000 random fleets of 2 to 5 depots, minimums of 6 to 10 A, and totals below their sum.

| Division | Fleets with a paused vehicle that fits |
|---|---|
| Unchanged | 3,767 |
| In steps of the lowest minimum | 3,523 |
| Shares rounded down to the cumulative minimums in admission order | 354 |

The last needs a value for each vehicle in every write of such a depot, and a new division whenever their order changes. That model also had no phases, floors or meters, each of which moves those sums.
It would have changed which vehicles stop under every such total and still left the bug, so we did not build it into the owners.
