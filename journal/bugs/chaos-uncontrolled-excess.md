# The verifier took the excess of uncontrolled chargers for an invented one

- **Found by** `ampgrant chaos --protocol mixed --meters --scale 0.05 --duration 45s --seed 21883`, with 4 violations of `history_invents_nothing` in each of two runs.
- **Cause:** Chargers without trust count at their hardware maximum, so the history rightly has their caps as exceeded. The verifier went by their profiles, and passed only while that interval overlapped a fault. This seed first kills the store leader, whose gap begins before the fault.
- **Fix:** The verifier counts them at that maximum too, and so now requires the excess. The seed passed twice.
- **Test:** `TestHistoryMustCountAnUncontrolledChargerAtItsHardwareMaximum`.
- **Cost:** None.
