# A power from before a raise made a van `short`

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** 35 s after a cap of 8 A was lifted, a van that drew 22 kW was forecast at a quarter of that.

**Cause.** The current was dated, but the power was not, and was divided by the present limit.

**Fix.** Without a current from after the ramp, a power counts only if its session's sample is that new.

**Test.** `TestPowerFromBeforeARaiseIsNoMeasurement`, and the case of this name. **Cost.** None measured.
