# A repeated report of the end prevents the resume in an outage

- **Found by** the independent test of the fixes, run by a model. Case: `fixes12-repeated-end-prevents-resume`.
- **How it showed:** In an outage of the CSMS, a 1.6 charger ended its transaction at 0 A, and repeated `StopTransaction` at a constant interval. Its vehicle drew 0 A of 32 A for the 60 s of the test, and status had no warning. With the growing interval that OCPP requires, it resumed after 4 s. Before be465d4, it resumed after 2 s.
- **Cause:** The gateway sets the retry interval to 1 s, and holds each attempt for `errorDelay`. [That counts as a slow reply](ocpp-resume-behind-unanswered-end.md), so 2 s never pass without one.
- **Fix:** [The status barrier](ocpp-resume-between-fast-replies.md) fits between two attempts. The vehicle was resumed after 2.6 s.
- **Test:** The case in `TestOpenBugs`.
- **Open again:** Its resume relied on a triggered `Finishing`, which [billed a wrong driver](ocpp-second-finishing.md).
