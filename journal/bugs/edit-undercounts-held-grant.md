# Edits understated what a cut-off charger's grant allows

- **Cases:** `suspects-edit-undercounts-cut-off-ocpp-charger`, `grants-lowered-trust-still-expires-lease`, `ocpp-lowered-trust-still-expires`, `grants-raised-settle-time-ignored-at-expiry`
- **Found by:** the independent tests of the controller and of OCPP, and the follow-up of leads, run by a model.
- **How it showed:** After a correction of connectors, phases, voltage, efficiency, trust or settle time, up to 64 A were possible on a rating of 32 A, under an `enforced` cap.
- **Cause:** Ceilings and release times were computed from the former config. The store followed only a shorter lease, and not for a draining charger.
- **Fix:** `raiseEditedRecords` converts the record in every depot that counts the charger. It scales the ceilings, ends the reliance on an expiry, and lengthens the hold. The owner postpones its reservations by a higher settle time.
- **Tests:** `TestEditRaisesCeilingsToWhatTheHeldProfileAllows`, `TestEditInAnotherDepotRaisesTheCeilingsOfADrainingCharger`, `TestSettleTimeThatIsRaisedDuringALeaseDelaysItsRelease`
- **Rejected or failed:** Counting the hardware maximum after every such edit is simpler, but a small correction of the voltage could then pause a whole DC depot. Only a change of the unit does that.
- **Cost and remainder:** It belongs to format version 4. After a lower trust or a higher settle time, a cut-off OCPP charger holds its limit until it returns. A lease that was released before the edit stays released.

**Later finds** of the edit schedules, each in under one of 20,000:

| Cause | Fix |
|---|---|
| The ceilings of an OCPP charger were at its hardware maximum, so the edit could not raise them. The sum ceilings, which rested on its lower profile, stayed valid. | Every edit that affects a record voids them. At first only those that raise a profile did, and an edit of the trust still exceeded a cap (`TestEditVoidsTheSumCeilingsEvenIfNoCeilingCanRise`). |
| A lower `voltage` did not convert the profile of a charger that drains in another depot and may be wired here. | It does (`TestLowerVoltageRaisesTheCeilingsOfAChargerThatMayBeWiredThere`). |
| For the same reason, the owner kept the lower reservations of a draining charger. | It drops them if any is below the stored ceilings. |
| A vehicle whose settle time an edit had raised still counted at its worst-case share from the end of the readings (seeds 2796 and 1031439). | It counts at its limit until it has settled, or [will have by the end of the readings](settle-edit-stops-neighbour.md) (`TestLongerSettleTimeWithdrawsAWorstCaseShare`). Only releasing it later left a rating `enforced` too early. |
