# A charger with a colon in its id cannot log in

- **Case:** `ocpp-colon-in-id-fails-login`, found by the independent test of OCPP, run by a model.
- **Symptom:** `north:1` got a password, and then 401 at every login.
- **Cause:** HTTP Basic credentials were split at their first colon.
- **Fix:** The gateway knows the id from the URL, and takes all after that id and a colon as the password. It sends the same form to the CSMS, which may not accept it; status then shows the refusal.
- **Test:** `TestChargerWithAColonInItsIDLogsIn`.
- **Cost:** None.
