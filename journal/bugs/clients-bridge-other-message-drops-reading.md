# Other messages on a topic discarded readings

- **Case:** `clients-bridge-other-message-drops-reading`
- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** No reading was reported in 20 s.
- **Cause:** An error replaced the waiting measurement.
- **Fix:** Errors have their own channel, and only a report starts the interval between reports.
- **Tests:** `TestOtherMessagesDisplaceNoReading`
- **Cost:** A message without a number gets a warning only 10 s after the last reading.
