# A gateway without the stored passwords called a correct one wrong

Case: `gateway-unloaded-passwords-answer-401`. Found by the independent test of the gateways, run by a model.

**How it showed.** A gateway that restarted while it reached no store answered 401, which names no delay and points to the wrong repair.

**Cause.** It could not tell an empty table from one that had not arrived.

**Fix.** Until the first list, a password that the file lacks gets 503 with `Retry-After`. That needs [a list from every store](operator-restore-leaves-undeletable-password.md). Site nodes use the same code.

**Test.** `TestUnknownPasswordIsWrongOnlyOnceTheStoredOnesHaveArrived`.

**Cost.** While the leader runs v0.5.0 and has never had a password, a wrong password gets 503 too.
