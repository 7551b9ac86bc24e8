# The session of an abandoned connection went on using the CSMS

- **Found by** the independent test of real clients, run by a model. Cases: `clients2-dead-session-displaces-csms-connection`, `clients2-dead-session-relays-stale-status`.
- **How it showed:** After a link died silently and the charger reconnected, 7 of 25 calls of the CSMS got no reply. After an outage, the CSMS had an outdated status for 13 of 16 chargers.
- **Cause:** The old session lasts until a reading times out. Meanwhile it dialed the CSMS again each time that the new one displaced it, and delivered its own copies.
- **Fix:** A session dials again only after the charger has answered a ping or sent a message. It sends a copy only within 2 s of a message from the charger, and takes a reading to get one.
- **Tests:** `TestCSMSIsDialedAgainOnlyOnceTheChargerHasAnsweredAPing`, `TestAbandonedConnectionSendsNoCopy`.
- **Not chosen:** Ending a device's older session would cover only one gateway.
- **Cost:** A ping for each attempt to reach the CSMS, and a reading for each repetition of a copy.
