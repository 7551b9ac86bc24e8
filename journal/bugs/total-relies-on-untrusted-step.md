# A scheduled total relied on the step of a silent charger with an untrusted clock

- **Found by** a review of the known faults, run by a model. It was one of three conditions in the row for wrong clocks.
- **How it showed:** An `acknowledged` OCPP charger was cut off 90 s before a total, and its clock stopped. The total had room for its whole limit, and was exceeded at its start in 62 of 400 schedules.
- **Cause:** The charger's neighbours plan their steps around its present limit. But the owner's report on the scheduled budget counted it at its step, so the other depots got that current.
- **Fix:** Once the start is near, that report counts such a charger at its limit. The division then lowers the other depots' budgets. None of 1,000 schedules exceeds the total.
- **Test:** `TestOtherDepotMakesRoomForAnUntrustedClock`, with a mutation.
- **Cost:** Other depots get less at the start even if the charger's clock is right. They did so just after the start before.
- **Still open:** A cap below that charger's limit, and a charger that goes silent too late. [No fix is possible](../scheduled-caps.md#a-clock-that-is-not-trusted) for those, short of applying the cap as soon as it is saved.
