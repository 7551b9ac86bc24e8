# A right final reading passed for a jump of the register

Case: `ocpp-samples-without-unit-lose-final-energy`. Found by the independent test of the fixes, run by a model. It was a regression of [the detection of jumps](ocpp-register-jump.md), and in no release.

**How it showed.** A charger's samples counted kilowatt-hours from the start of the transaction and lacked their unit. `meterStart` and `meterStop` were right. A session of 47 kWh was `incomplete` with 46 Wh.

**Cause.** Each sample raised the energy a little, so `Register.Record` compared the final reading only with the last sample interval.

**Fix.** A final reading that the station can have delivered since the start is no jump, and confirms none.

**Not taken.** The same rule for every sample. It would let most jumps count once a vehicle has been plugged in for some hours.

**Test.** `TestFinalReadingThatFitsTheTransactionIsNoJump`.

**Cost.** A true jump in the last sample or the final reading counts if it fits the transaction, as it does in the CSMS's bill. Two right samples in a row after faulty ones still pass for a jump.
