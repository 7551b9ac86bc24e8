# A stop that no owner had stored or seen started no minimum pause

- **Found by:** the third independent test of recorded load, run by a model, as a lead: one short pause under a scheduled total after a takeover. That run was not traced. Reading the code gave these three ways to it.
- **How it showed:** A vehicle restarted within `min_pause_seconds` if its step fell into a takeover, if the write of its stop was lost with the owner, or if the grant that removed its step arrived after that step.
- **Cause:** Only a stored pause, or a limit that the present owner saw fall, started one.
- **Fix:** A successor starts a pause if a vehicle that was stored as running reports 0 A, and its target or step is 0 A too. For a native charger with a minimum pause, each grant that is no increase has `forbids_increase`.
- **Test:** `TestTakeoverEndsNoPauseThatWasNotStored`
- **Cost:** A renewal that arrives just after an expiry to 0 A now leaves the vehicle its whole pause.
- **Later:** An expiry without an owner started no pause, because no `Status` dated it. The answer to a fence now has `stopped_at`, from which the successor counts the pause (`TestMinimumPauseRunsFromAStopThatNoRecordHas`).
- **Still open:** OCPP and older firmware report no such time (`TestExpiryWithoutAnOwnerStartsAMinimumPauseWithoutStoppedAt`). A whole pause would also delay every vehicle after a long outage.
