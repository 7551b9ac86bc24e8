# The late end of a departed vehicle was resumed for the next one

Case: `ocpp-late-end-resumes-next-vehicle`. Found by an independent test, run by a model.

**How it showed.** An outage of the store blocked the queue of a 2.0.1 station for 8 s, while a vehicle left and the next plugged in. The gateway started that one under `resume_id_tag`, and counted its energy in the first one's session.

**Cause.** The statuses overtook the `Ended`, and a transaction was assumed for the next vehicle. Only an event with an age of 10 s counted as outdated. So the `Ended` applied to the assumed transaction, and the 0 A for the vacant connector passed for its cause.

**Fix.** An event with the id of the departed vehicle's transaction is outdated at any age, if it is the end or is not from after the departure.
The tester proposed that for the end alone. But a late `Updated` gives the assumed transaction the old id, and the end would then match it.

**Test.** `TestRecentEventsOfADepartedVehicleInterruptNoTransactionOfTheNext`.

**Cost.** None is known. The records take a session's energy from its events by their id, as before.
