# A broker's keepalive let the bridge report old messages

- **Case:** `clients-bridge-imposed-keepalive`
- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** 260 A on 200 A for 30 s, behind a congested link.
- **Cause:** Only the keepalive bounded the age of a message, and the broker may replace it.
- **Fix:** See [The age of a reading](../reading-deadlines.md).
- **Tests:** `TestNoMessageIsDatedAfterItsPublication`
- **Cost:** The round trip to the broker must be below 1.5 s.
