# A foreign default profile survived if its limit equalled the first grant

- **Found by** the independent test of the fixes, run by a model. Case: `fixes3-equal-foreign-default-survives`.
- **How it showed:** A charger that accepts only a `TxDefaultProfile` kept an earlier CSMS's 32 A for its connector, and 52 A flowed under a later cap of 40 A.
- **Cause:** The setup [skips an occupied connector](bug-ocpp-setup-lifts-limit.md) that shows the granted limit, and never checked it again. Both limits were the hardware maximum.
- **Fix:** A skipped connector is read again after each accepted grant with another limit, and cleared once it is vacant.
- **Test:** `TestForeignDefaultThatEqualsTheFirstGrantIsCleared`.
- **Cost:** One reading for each change of the limit, until the vehicle that was there at the setup has left.
