# A lost stop cancelled the minimum pause of a later expiry

- **Cases:** `fixes8-lost-stop-cancels-min-pause`
- **Found by:** the eighth independent test of the fixes, run by a model. cd1c64c passes.
- **How it showed:** A cap of 0 A was saved and deleted while a charger's downlink was dead. Its lease then ended, and the vehicle restarted after 1 s instead of 12 s.
- **Cause:** The expiry passed for a slow charger's late report of that stop, whose pause was over.
- **Fix:** A stop counts as lost once its connected charger answers nothing. A slow one answers repetitions.
- **Test:** `TestLostStopCancelsNoPauseOfALaterExpiry`
- **Cost:** None measured.
