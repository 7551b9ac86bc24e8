# An OCPP session is split when its charger is removed and added again

Case: `ocpp-readded-charger-splits-session`, which is open. Found by an independent test, run by a model.

**How it shows.** A stay of 141 Wh is listed as an `incomplete` session of 49 Wh and a `finished` one of 92 Wh. In some runs 12 Wh are in neither. A native charger keeps one session.

**Cause.** Not traced. Probably a session's id is only in the gateway's connection and in the charger's stored handover, and the removal ends both.

**Fix to try.** Keep the handover's sessions with the removed charger's binding. It changes the control state, and was not attempted.
