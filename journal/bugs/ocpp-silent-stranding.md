# Vehicles stayed at 0 A without a fault after a slow or failed CSMS

- **Found by** the independent test of the core, run by a model, as a lead. Its random test of 72 chargers left 7 such vehicles in three further runs. One had [too low a share](ocpp-shared-limit.md).
- **A late `Finishing`** made the owner grant 0 A, which vetoed the resume before the stop showed that an earlier pause had ended the transaction. That report now withdraws such a veto, unless the CSMS has added its own. See `TestEndInAnEarlierPauseIsResumedAlthoughItsStatusHasCausedAnother`.
- **In 2.0.1, the veto of a vehicle that had left** passed to the next, because its outdated end is ignored. A new transaction id now drops it. See `TestVetoOfAVehicleThatHasLeftPreventsNoResumeOfTheNext`.
- **The fault after an inoperative outlet** was erased by a transaction that the gateway had only assumed, or by the last events of the stopped one. See `TestStatusNamesAVehicleWhoseOutletWasEnabledInAnOutage` and `TestRecentEventsOfAResetTransactionHideNoLostSession`.
- **Behind a slow CSMS,** two stops were counted before the id was known, so the connector was unlocked without any remote stop. One now follows the id at once. See `TestStopFollowsTheLateReplyThatAssignsItsID`.
- **Cost:** A charger that accepts that stop and ignores it is unlocked up to 5 s later.
