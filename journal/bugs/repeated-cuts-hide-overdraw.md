# Repeated cuts hid the overdraw of a charger with a settle time

- **Cases:** `fixes5-repeated-cuts-hide-overdraw`
- **Found by:** the fifth independent test of the fixes, run by a model.
- **How it showed:** A charger with `settle_seconds` of 10 drew 32 A whatever its limit, while a cap fell by 2 A every 6 s. The circuit carried 51 A under a cap of 40 A that read `enforced`.
- **Cause:** [The fix for late samples](late-samples-pass-for-overdraw.md), which no release has, kept only the highest earlier limit and one deadline. Each cut renewed that deadline.
- **Fix:** Each earlier limit has its own deadline, as the ledger's reservations do.
- **Test:** `TestRepeatedCutsHideNoOverdraw`, which also checks that a vehicle that follows each cut after 9 s is not blamed.
- **Cost:** None.
