# A rise of the base load exceeds a rating until the cut (open)

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** A cut-off charger keeps 32 A beside a base load of 50 A on a fuse of 64 A until its lease ends, if `max_base_load_amps` is 30.
- **Cause:** A meter reports a load only once it flows, and a charger's worst-case share relies on the stated maximum.
- **Fix:** None is possible. Until the reading arrives, the owner has the same messages with and without the rise, and no message reaches a cut-off charger. Only 0 A at all times is safe beside a load without a true bound.
  Up to the maximum, [limits end with their reading](../base-load.md), and a site without a meter is never exceeded.
- **Test:** `TestRatingHoldsWhenTheBaseLoadRisesPastItsMaximum` is expected to fail.
