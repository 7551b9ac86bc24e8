# A scheduled total stopped vehicles that it had room for

- **Cases:** `grants-scheduled-total-stops-ocpp-vehicles`, `grants-daily-total-at-offset-change-stops-vehicles`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** Three OCPP vehicles had 6, 0 and 0 A from 83 s to 50 s before a total that never bound. A daily total that opened at a daylight-saving change stopped all vehicles at its start.
- **Cause:** The store divides a distant total by fallbacks, and the chargers took their steps for that division. It followed demand only 50 s ahead, and found the start with the present UTC offset.
- **Fix:** Each owner reports from when it follows demand, and the store takes the longest of a total's depots. It also takes the start that an owner has reported, if that is earlier.
- **Tests:** `TestScheduledTotalFollowsDemandBeforeItsChargersStep`
- **Cost:** A new field in the budget report, and format version 4. One OCPP charger makes a whole total follow demand about a minute earlier.
