# The CLI showed a silent charger's connector as charging

Found by the independent test of the dashboard and the CLI, run by a model.

**How it showed.** `ampgrant status` had `charging` and 22.1 kW for a charger that was cut off, until its connection timed out.

**Cause.** The table looked only at `connected`, and always had the last power.

**Fix.** A charger that is not `responsive` reads `was charging` too, and neither has a power.

**Test.** `TestConnectorOfASilentChargerDoesNotLookLive`. **Cost.** None.
