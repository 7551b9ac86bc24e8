# After an outage, a site's redials to the CSMS delayed safety cuts

Case: `sites-csms-redials-delay-safety-cut`. Found by the independent test of the connectors, run by a model.

**How it showed.** A site relays 150 OCPP chargers to a CSMS over 256 kbit/s. After an outage of 100 s, the depot stayed `offline` for another 20 s, and cuts took up to 24 s.

**Cause.** The pacer of redials knew only the CPU, and began up to 1,000 a second. Their TLS handshakes filled the modem's queue ahead of the site's own connections.

**Fix.** On a site, a redial also waits while 3 dials are in progress, so the link sets their pace. The slowest cut of that case took 0.2 s.

**Test.** `TestRedialsOverASlowUplinkWaitForEarlierOnes`.

**What remains.** A charger's first dial and one for a waiting `Authorize` count, but do not wait.

**Cost.** By calculation, 150 chargers return to the CSMS in 10 s at a round trip of 60 ms, and in 4 minutes at 1.5 s. Meanwhile the outbox takes their billing messages, and the CSMS cannot call them.
