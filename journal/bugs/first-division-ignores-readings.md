# A total's first division stopped vehicles beside a metered depot

- **Case:** `connect6-new-total-stops-beside-meter`, found by the sixth independent test of the connectors, run by a model. Seeds 95348200727 and 120003004925 fail in such a first division too.
- **Symptom:** A new total of 130 A stopped a vehicle for its `min_pause_seconds`, although its dry run paused none and all eight vehicles charged afterwards (P8).
- **Cause:** Before a depot's first report, its minimums counted on top of its worst-case base load. Beside a low reading they fit within that.
- **Fix:** If the depot has a reading that is not stale, its minimums count as unconfirmed up to its base load, so they pause no vehicle until it has reported. The budgets are the same as before, and the store still counts the kept current as held (S16).
- **Rejected:** To compute the present base load in the store. Only the owner knows whether the readings have ended, and which chargers may use them.
- **Tests:** `TestFirstDivisionPausesNoVehicleForABaseLoadThatAReadingMayFree`, the script and both seeds. Seeds 31000232663 and 95348057396 now pass too, but failed for other causes.
- **Cost:** If the minimums do not fit after all, their vehicles stop one division later, which is up to 200 ms after that report. On real processes, such a safety total held after 0.22 s in two runs, and after 0.03 s in one without the fix.
