# A site node that restarted in an outage recorded nothing

Found by the model that wrote the site's spool, which listed it as a known fault without a test.

**How it showed.** Vehicles charged at their fallbacks after a restart. Of 10 native sessions, 3 were recorded, and 8 of 30 plug events of three chargers. The OCPP charger lost its events also without a restart.

**Cause.** Only a reconciler collected readings, and a site gets one only with an epoch. The tracker compared states every 2 s, so it missed the sessions of an OCPP charger's queue.

**Fix.** The site continues the reports of its previous epoch from a state in its spool, and the tracker reports sessions that end between two rounds. [The account](../site-spool.md#a-restart-during-an-outage) has the other options.

**Tests.** The script `sites-restart-in-outage-loses-records`, which also requires that no grant is sent. `TestEachProcessContinuesTheReportsOfTheEpoch`, `TestSessionBetweenTwoConnectionsHasItsEvents` and `TestSessionsBetweenTwoRoundsAreReportedOnce`.

**Cost.** The site's disk has its vehicles' tag hashes and their key, which its credentials could read before. An owner keeps 24 bytes more for each connector.
