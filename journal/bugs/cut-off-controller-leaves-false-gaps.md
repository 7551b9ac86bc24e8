# A controller that was cut off for 5 s left a `gap` in each of its depots

Found by the recorded load and its checker, which a model wrote.

**How it showed.** One cut of 4.6 s gave 13 gaps. Twelve listed only `depot.condition` `unconfirmed`, and one a `vehicle.unplugged` that a successor logs by itself when it sees the next session.
A paused controller's gaps listed the caps and risks that it saw when it woke up, after the takeover. In another run, a former owner's events followed its successor's after an outage of the stores.

**Cause.** [Every superseded change](late-events-become-a-gap.md) of a late report became a gap. But `unconfirmed` describes only the former owner's link, its view after the takeover is no state of the depot, and the start of a session ends the one before it.
A successor waited for the former owners only if its own first report had met the outage.

**Fix.** None of the three is listed, nor a charger's state that it sees after its successor has reported that charger. A controller that had been paused for 36 s repeated an arrival that way. The second covers conditions, caps and risks from 5 s before the successor's first report on, a time of which only the net changes are events.
The end of a session is still listed if a gap has its start, for which the store keeps a charger's last late state. That end now has its vehicle too.
An epoch's first events wait until 4 s after any report of the process has been delayed by 2 s.

**Test.** `TestFormerOwnersLostLinkIsNoGap`, `TestFormerOwnersViewOfATakeoverIsNoGap`, `TestVehicleThatAFormerOwnerSeesAfterItsSuccessorIsNoGap`, `TestLateEndIsAGapUnlessTheSuccessorHasLoggedIt`, `TestLateEndFollowsItsStartInAnEarlierReport`, `TestEpochThatStartsJustAfterAnOutageWaitsForTheFormerOwner`.

**Cost.** One more key for each depot, and one for a charger whose late state is open. The first events of an epoch that starts just after an outage are up to 4 s later.

**What remains.** A former owner's other changes are still a gap or out of order, which is a known fault. The same check found the events of a total ahead of older ones that an owner had queued.
Holding those back has no bound while a site node is offline, and its depot is the one that blocks the total. So the two sources keep separate orders.
