# An edit reopened a finished session

Case: `record-edit-reopens-finished-session`. Found by the independent recorded check, run by a model.

**How it showed.** Up to a minute after a charger was rephased or added again, its finished session ran again or was listed twice.

**Cause.** The old handle's last reading waited for the periodic report, and so followed those of the new handle.

**Fix.** It is reported first, under the former claim. See [the design](../stable-records.md).

**Test.** `TestTakeoversEditsAndReconnectsChangeNoSessionAndNoEvent`.
