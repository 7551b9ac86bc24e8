# A session that ended before the arrival made a van `ready`

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A van charged between two tours, 3 hours before its `arrival`, and read `ready` for the next morning.

**Cause.** Only a session that no plan had seen was compared with the arrival.

**Fix.** Every ended session is.

**Test.** `TestSessionThatEndsBeforeTheArrivalIsNotThatStay`, and the case of this name. **Cost.** A van that comes early, is charged and is moved away before its arrival is no longer `ready`.
