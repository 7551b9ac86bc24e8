# A takeover gave a finished session to another vehicle

Case: `fleet-takeover-rewrites-session-vehicle`. Found by the independent test of the fleet features, run by a model.

**How it showed.** After a tag was registered anew, a takeover moved its former vehicle's session to the new one.

**Cause.** Each owner reports the ended sessions again, with the vehicles of its own registry, and the store preferred the latest.

**Fix.** An ended session keeps its vehicle. Only a late stop with more energy may fill in a missing one.

**Test.** `TestEndedSessionKeepsItsEndAndVehicleAfterTheFinalization` and `TestOnlyALateStopNamesTheVehicleOfAnEndedSession`.

**Cost.** Registering a tag after a session no longer names that session at the next takeover.
