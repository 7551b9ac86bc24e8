# A moved charger recorded no more sessions

Case: `record-moved-charger-loses-energy`. Found by the independent recorded check, run by a model.

**How it showed.** A charger without session ids left a busy depot, and its later sessions were missing.

**Cause.** The former depot reported its last reading under the edit's epoch, with a higher report number than the new depot had. All reports of the new depot then counted as overtaken.

**Fix.** The readings of an ended handle are reported under the last claim that had it. See [the design](../stable-records.md).

**Test.** `TestTakeoversEditsAndReconnectsChangeNoSessionAndNoEvent`. Its removal fails without the fix; only the case moves a charger between depots.
