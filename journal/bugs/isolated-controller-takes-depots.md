# A controller that returned from a partition took depots before it had gateways

- **Case:** Chaos seed 19676, in a `controller-partition` on a loaded machine, run by a model.
- **Symptom:** Changes just after the partition's end took up to 1,061 ms, which breaks P7.
- **Cause:** The controller's first request asked to drain, but its registration was balanced first. Its share of the depots moved to it, back, and to it again.
- **Fix:** It now registers as draining.
- **Test:** `TestControllerThatRegistersWhileDrainingTakesNoDepot`.
- **Cost:** One field in the log entry.

A minute of `controller-partition` with 2,400 chargers passed with and without the fix, at a worst convergence of 634 and 654 ms. So it is not shown that the moves alone caused the excess.
