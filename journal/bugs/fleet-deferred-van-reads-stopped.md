# A deferred van read `stopped` if its firmware reported the pause as `SuspendedEV`

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** It was `short` for as long as the plan deferred it.

**Cause.** A suspension that began under 0 A did not count as full, but still as a stop.

**Fix.** It is a pause. One that an owner finds in its first report stays a stop, because it may have begun under a limit.

**Test.** `TestSuspensionThatBeginsAtZeroIsAPause`, and the case of this name. **Cost.** None measured.
