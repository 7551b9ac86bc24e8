# An interval of 300.0 turned the CSMS's acceptance of a boot into Pending

- **Found by** the independent test of real clients, run by a model. Cases: `clients2-boot-interval-with-fraction-stays-pending`.
- **How it showed:** No charger behind that CSMS ever booted.
- **Cause:** The status and the interval were decoded together, the interval as an integer, and any error meant `Pending`.
- **Fix:** The interval may be any number or numeric string, and is 0 otherwise.
- **Tests:** `TestBootIsAcceptedWhateverFormItsIntervalHas`.
- **Cost:** None.
