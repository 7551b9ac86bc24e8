# A cloned device replaced its standby session in a loop

- **Found by** the independent test under load, run by a model. Cases: `load-standby-cloned-device`.
- **How it showed:** The gateways closed hundreds of sessions a second for one clone.
- **Cause:** A new session closes the device's previous one. The clone that held it read the `Close`, and requested another at once.
- **Fix:** A replaced standby session gets no `Close`, since a genuine device has already given it up. A clone notices at its next probe. The case now has 0.1 closes a second.
- **Tests:** `TestReplacedStandbySessionIsNotPromptedToReplaceTheOther`.
- **Cost:** None for a device with its own key.
