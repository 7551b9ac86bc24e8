# A total paused vehicles that fit, if their minimums differed

- **Case:** `connect6-total-wastes-mixed-minimums`, found by the sixth independent test of the connectors, run by a model.
- **How it showed:** Under a total of 34 A, four vehicles with minimums of 6 A charged, and four stayed paused although another fitted (P8). The dry run paused three.
- **Cause:** A demand had only the lowest and the highest minimum of its depot, so a share could end between two vehicles. The running ones then took its rest. That also happened between a depot of 10 A and one of 6 A.
- **Fix:** A depot with mixed minimums reports them in the order of admission, with their phases and each phase's fixed load. The division repeats the allocator's admission, and rounds a share down to what that uses.
  Within a rank, the previous shares are restored first. Without that, the property test found two depots that took turns.
- **Tests:** `TestMixedMinimumsPauseNoVehicleThatFits`, `TestRepeatedDivisionsKeepTheSameVehiclesAndPauseNoneThatFits`, `TestBudgetsEndAtTheMinimumsOfTheirVehicles`, and the script. The simulation now looks for such a pause in each steady state: it found one in 800 schedules without the fix.
- **Cost:** One or two bytes for each vehicle in the writes of such a depot, and a division when their order changes. The fix takes effect at version 6.
- **Still open:** The store uses the list only if it adds up to the depot's need, which it does not with floors, or with slow chargers below a meter. A plan's order is not in it. `TestFloorBesideMixedMinimumsPausesNoVehicleThatFits` is expected to fail.

We had first tried two changes on the division alone, with 10,000 random fleets of 2 to 5 depots, minimums of 6 to 10 A, and totals below their sum.

| Division | Fleets with a paused vehicle that fits |
|---|---|
| Unchanged | 3,767 |
| In steps of the lowest minimum | 3,523 |
| Shares rounded down to the cumulative minimums in admission order | 354 |

The last missed that the allocator skips a vehicle that does not fit, and admits a later one. With that, 50,000 fleets of the property test had none.
