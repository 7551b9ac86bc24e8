# The usage limit throttled or stopped vehicles that needed more

- **Cases:** `ocpp-multi-connector-limit-collapses`, `grants-usage-limit-below-minimum-stops-vehicle`
- **Found by:** the independent tests of OCPP and of the controller, run by a model.
- **How it showed:** One vehicle at two connectors fell from 32 A to 10 A. Another stayed at 0 A after its minimum had risen above its usage limit.
- **Cause:** The other connector's half counted as unused. And a vehicle at 0 A can never draw enough to lift the limit.
- **Fix:** The draw counts once for each connector among which the limit is divided. The usage limit follows the vehicle's minimum.
- **Tests:** `TestVehicleThatUsesItsConnectorsPartKeepsTheStationsLimit`, `TestUsageLimitFollowsARaisedMinimum`
- **Cost and remainder:** The owner knows only the station's sum, so two slow vehicles at one station free less current than they could.
