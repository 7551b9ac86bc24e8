# The steps of a lost grant stopped an OCPP vehicle

- **Cases:** seeds 21000047498 and 21000381333
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** After a stalled link and a reconnection, a running vehicle was sent 0 A.
- **Cause:** The stalled link got a grant from an expired anchor, whose steps had all passed. It never arrived, but the vehicle's timers counted those steps as taken once the connection had ended.
- **Fix:** A new connection drops the steps of such a grant.
- **Test:** `TestStepOfALostGrantFromAnExpiredAnchorStopsNoVehicle`
- **Cost:** None measured.
