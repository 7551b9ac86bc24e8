# An id in another letter case registers a second vehicle

- **Case:** `fleet-vehicle-case-creates-duplicate`, found by an independent test of the planning commands, run by a model.
- **Symptom:** A sheet with `VAN-1` added a vehicle beside `van-1`. The plugged van matched the new one, and lost its departure.
- **Cause:** A session's vehicle key ignores case, but the vehicle sheet and the store compared ids exactly.
- **Fix:** The sheet takes the stored spelling of vehicles and depots, as a roster does. That alone would leave `vehicle set` and the API, so from version 6 the store refuses a new id that has another vehicle's key.
- **Tests:** `TestVehicleSheetTakesTheStoredLetterCase`, `TestNewVehicleNeedsItsOwnKey`, and the case.
- **Cost:** One more index entry for each vehicle, and `vehicle apply` reads the depots that its sheet names. Pairs that are already stored stay until one is deleted.
