# A start with the depot's tag after a reconnect joins the previous session

Case: `ocpp-depot-tag-after-reconnect-continues-session`, which is open. Found by the independent test of the fixes, run by a model. The [fix for queued starts](ocpp-depot-tag-continues-departed-session.md) does not cover it.

**How it shows.** A driver leaves an offline OCPP 1.6 charger, and another vehicle plugs in. After the reconnect, its driver starts with a card that is also the `resume_id_tag`. Stays of 55 and 49 Wh are listed as one session of 104 Wh.

**Cause,** from reading the code. `mayBeResume` takes each start with that tag on the present connection for a resume by the gateway, although the gateway has sent no remote start.

**Fix to try.** Require a remote start for that connector on this connection. It was not attempted, because no time was left to verify it.
