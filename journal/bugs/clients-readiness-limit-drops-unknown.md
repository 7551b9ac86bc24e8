# A limited readiness list omitted `unknown` vehicles

**Case.** `clients-readiness-limit-drops-unknown`. **Found by** the independent test of the clients, run by a model.

**Symptom.** It had `on_track` ones instead.

**Cause and fix.** The controller cut a list that was not sorted by state. It now sorts as the api does.

**Test.** `TestLaterShiftWithoutAnArrivalIsListedAsUnknownAndFirst`. [The account](../readiness-promises.md) has the design, the attempts and the cost.
