# In a long outage, failed samples made the gateway disconnect a charger in a loop

- **Found by** the independent test of the core, run by a model (`gateway-failed-notifications-lock-out-charger`).
- **How it showed:** At an offline site, 60 clock-aligned samples got errors. After a vehicle's arrival the charger was disconnected up to every 4 s, with `too many calls await the CSMS`.
- **Cause:** The gateway keeps such messages in memory, because no charger repeats them. They counted towards the 64 calls that may wait, also on each later connection.
- **Fix:** They have their own bound, of 256 messages and about 1 MiB. Beyond that the gateway gives up the oldest with a warning, and keeps the connection. The same bound replaces that of triggered samples.
- **Test:** `TestNotificationsThatHaveHadErrorsNeverCloseTheConnection`.
- **Cost:** A charger can hold twice the memory for waiting calls. The messages that are given up have had an error, and never a result.
