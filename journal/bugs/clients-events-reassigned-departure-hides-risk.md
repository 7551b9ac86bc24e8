# A departure at risk kept naming its former vehicle

Case: `clients-events-reassigned-departure-hides-risk`. Found by the independent test of the clients, run by a model.

**How it showed.** A departure was given to another vehicle that was short for the same reason, and no event followed.

**Cause.** The state had only the reason.

**Fix.** The owner reports a risk again when its vehicle or charger changes, and the store ends the former vehicle's first. A hash in the instance was rejected: it would change when a vehicle arrives, and at each takeover between two releases.

**Test.** `TestRiskOfAnotherVehicleIsAnotherEvent`.
