# A late sample made a van `ready` that had stopped at a deep cut

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** With a sample each minute, it read `ready` with 1.2 of 40 kWh.

**Cause.** The energy from before the cut arrived after it, and [passed for a draw](false-ends-of-charging.md) under the new limit.

**Fix.** A draw counts from the first sample after the cut.

**Test.** `TestLateSampleIsNoDrawAfterACut`, and the case of this name. **Cost.** A van that is full before its second sample after a cut or a pause can be `unknown`.
