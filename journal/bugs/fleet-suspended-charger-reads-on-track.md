# A van that its charger suspended read `on_track`

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A profile of the CSMS held it at 0 A for 150 s.

**Cause.** `SuspendedEVSE` passed for a pause of the plan under any limit.

**Fix.** Under a sufficient limit it is a stop, once the meter has shown that, or after 2 minutes at a charger with one connector. Such a stop never makes a van `ready`.

**Test.** `TestVehicleThatItsChargerSuspendsUnderALimitHasStopped`, and the case of this name. **Cost.** At a station with several connectors and no samples, it still passes for a pause.
