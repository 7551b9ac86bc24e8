# The setup lifted the limit of a running transaction

- **Found by** the independent test of real clients, run by a model, with libocpp. Cases: `clients2-setup-clear-lifts-limit`. That script was lost, and its replacement emulates libocpp from its source.
- **How it showed:** 52 A flowed on a 40 A fuse when a charger connected during a transaction.
- **Cause:** The setup cleared each connector's default profiles, since a foreign one would override the station's. On OCPP 1.6, libocpp stores the station's default profile as a copy at each connector, so that clear removed the lease and the guard together.
- **Fix:** That clear now names level 0, and the lease stays. A charger with a single profile has nothing above it, so a connector is cleared only if its composite schedule differs from that profile.
  The same mistake was in the last attempt for a charger that rejects every form: it cleared level 1, which may hold the only limit. That now waits until no transaction runs.
- **Tests:** `TestSetupNeitherLiftsNorStopsTheLimitOfARunningVehicle`, `TestChargerThatRejectsEveryProfileKeepsAForeignLimitUntilItsTransactionEnds`.
- **What remains:** Firmware that ignores a criterion of `ClearChargingProfile`, or that makes such copies and has no composite schedule, is unlimited for one round trip. It counts at its hardware maximum meanwhile.
- **Cost:** One reading for each connector of a charger with a single default profile.
