# A takeover counted a running session twice

Case: `record-takeover-doubles-energy`. Found by the independent recorded check, run by a model.

**How it showed.** 3 to 6 of 12 sessions were listed twice.

**Cause.** The gateway of a second path gave the new owner an old Status. Its lower energy looked like a new session.

**Fix.** Only a Status that follows the owner's fence is recorded. See [the design](../stable-records.md).

**Test.** `TestTakeoversEditsAndReconnectsChangeNoSessionAndNoEvent`.

**Cost.** A native charger's readings count from its answer to the fence. What a charger sent before that and never repeats is not recorded.
