# An OCPP session was split when its charger was removed and added again

Case: `ocpp-readded-charger-splits-session`. Found by an independent test, run by a model.

**How it showed.** A stay of 141 Wh was listed as an `incomplete` session of 49 Wh and a `finished` one of 92 Wh. In some runs 12 Wh were in neither. A native charger kept one session.

**Cause.** A session's id and start register are only in the gateway's connection and in the charger's stored handover. The removal ended both.

**Fix.** The store keeps the open sessions of a removed charger for 24 h, and a charger that is added under its id starts from them. Nothing else of the handover is kept, so the charger earns its trust again, and no vehicle is resumed.

**Test.** `TestChargerThatIsAddedAgainKeepsOnlyItsOpenSessions`.

**Cost.** It takes effect at cluster version 6 (`NoSessionsAfterRemoval`). Another device that takes the id in that time inherits the session, until its next start or 2 minutes after it reports no vehicle.
An ended entry is deleted only by a later removal that keeps something.
