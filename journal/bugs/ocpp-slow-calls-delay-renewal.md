# A slow charger whose limit kept changing renewed its lease too late

- **Found by** an independent test of OCPP, run by a model.
- **How it showed:** With a lease of 30 s and calls of 4.4 s or more, the charger briefly dropped to its fallback.
- **Cause:** A grant that had waited behind a reading had the older anchor, and was sent before the owner could answer the new one. Its renewal then took up to three more calls.
- **Fix:** If such a grant would end within four calls, it waits a sixteenth of a call for its replacement.
- **Not taken:** Reading the clock earlier, because each reading then has such a grant behind it, and the anchors are just as old.
- **Test:** `TestSlowChargerWhoseLimitKeepsChangingRenewsItsLeaseInTime`, for calls of 3.5 to 5 s. It was not run on real processes.
- **Cost:** A cut at such a charger takes up to 0.3 s longer, on top of two calls of 5 s. An owner that is slower than that wait gains nothing.
