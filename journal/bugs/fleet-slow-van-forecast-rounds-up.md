# A van that was measured at 16 A was forecast at 17 A

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** It could get 88.3 of 93 kWh, and read `on_track`.

**Cause.** One rate served as its limit, which has a spare ampere, and as its draw.

**Fix.** The forecast delivers the measured rate, and still claims the higher limit.

**Test.** `TestForecastUsesTheMeasuredCurrent`, and the case of this name. **Cost.** On 100 generated nights at 110% load, 1,135 vehicles were short instead of 1,126, which is within their noise.
