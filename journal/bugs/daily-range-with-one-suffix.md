# `--daily 4-9pm` is saved as 04:00 to 21:00

- **Case:** `clients-daily-range-misreads-pm`, found by the independent test of the clients, run by a model.
- **Symptom:** A cap of 0 A held for 17 h a day instead of 5 h.
- **Cause:** Each time was read alone, one of them on the 24-hour clock.
- **Fix:** Validation refuses a window in which only one time has am or pm, if the other could be either and the window exceeds 12 h.
- **Test:** `TestDailyWindowWithOnlyOnePeriodIsRefused`.
- **Cost:** `6-10pm` for 16 h must be written `6am-10pm`.

My first check ignored the length, and so refused `10pm-6:30`, which had been read correctly. An end-to-end test caught that.
