# A cut, or a second transaction, passed for proof of lost profiles

- **Cases:** `connect4-cut-after-reconnect-proves-lost-profiles`, `connect4-second-start-proves-lost-profiles`
- **Found by:** the fourth independent test of the connectors, run by a model, the first also with libocpp.
- **How it showed:** A healthy charger counted at its maximum until `topology reset`, and its neighbour got 0 A.
- **Cause:** The proof is a reading that a rewritten lease corrects. A lower limit also hides an error of 3% in the rounding. Under `transaction_default`, the start on a second EVSE corrects the reading too.
- **Fix:** After a cut, the proof fails if one factor explains both readings. That factor must be at most 1.25 and leave the reading below the hardware maximum, unless the model has shown wrong limits in this epoch. A start on any free outlet counts like the first.
- **Test:** `TestLowerLimitOrSecondStartProvesNoLossOfProfiles`
- **Cost:** A real loss that looks like such an error is repaired, but costs no trust. A larger error still passes for a loss if the first grant of an epoch is a stop.
