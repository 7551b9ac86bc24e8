# After a short stay in an outage of the store, the next vehicle is started

Case: `ocpp-late-short-stay-resumes-next-vehicle`, which is open. Found by the independent test of the fixes, run by a model. It is older than [the fix for late ends](ocpp-late-end-resumes-next-vehicle.md), which does not cover it.

**How it shows.** While an outage of the store blocks a charger's queue, a driver starts a transaction and unplugs within 5 s. The next vehicle plugs in without an authorization, and the queue moves again within seconds. The gateway starts that vehicle under `resume_id_tag`, and its energy joins the short stay's session.

**Cause,** from reading the code. The start had not arrived at the departure, so its id is unknown, and it is under 10 s old. It therefore applies to the next vehicle. Its end with `EVDisconnected` satisfies `hasEndedAtOnce` in a pause, and passes for an end by the limit.

**Fix to try.** Let `isEndedByLimit` return false for `EVDisconnected` if a departure follows the reported start. It was not attempted, because no time was left to verify it.
