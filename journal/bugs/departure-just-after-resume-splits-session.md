# A vehicle that left just after a resume got two sessions

Found by the recorded load and its checker, which a model wrote.

**How it showed.** An OCPP 1.6 charger ends its transaction at 0 A. The gateway restarted it, and the vehicle left 0.2 s later. The stay was listed with 129 Wh, followed by a session of 1 Wh without a vehicle and with plug events of its own.

**Cause.** The CSMS was slow, so the statuses `Charging` and `Available` overtook the `StartTransaction`. The second ended the session, and the start began another.

**Fix.** Once a status has shown the resume, a departure waits up to 30 s for its start. That continues the session if it is dated before the departure, and the transaction's end then ends it.

**Not taken.** Reopening the ended session: a finished session is final.

**Test.** `TestVehicleThatLeavesJustAfterAResumeHasOneSession`.

**Cost.** If that start is lost, the session's end is reported up to 30 s late, with the right time. A charger without a clock still gets two sessions, and so does one that reconnects between the departure and the start.

## A resume in the charger's queue

**How it showed.** The stores were down, so a charger kept a stay's transaction messages, while the gateway resumed the vehicle by its statuses. The stay became two sessions, the second without a vehicle.

**Cause.** A queued start may follow an unreported departure, and nothing had marked the queued stop as an interruption.

**Fix.** A start with the gateway's resume tag continues a session that has a driver's tag, unless a departure or `EVDisconnected` lies between them. **Test.** `TestQueuedResumeContinuesItsSession`.
