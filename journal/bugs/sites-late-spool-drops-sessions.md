# The store dropped a site's spooled sessions

Cases: `sites-late-spool-drops-sessions` and `sites-moved-charger-loses-spooled-sessions`. Found by the independent test of the core, run by a model.

**How it showed.** Sessions of an outage were missing, without a gap or a log line. Either 8 later sessions had been reported first, or the charger had moved to another depot.

**Causes.** A connector's account remembers 8 sessions, and the store dropped an older one because it might have been counted. It also deleted a site's readings of any charger that is now elsewhere, against a stolen key.

**Fix.** From version 6 a session's record has its id. A session that the account has forgotten is looked up among the records that start within 2 minutes of it. The readings of a moved charger go into `moved_connectors`, which v0.5.0 ignores. They count in the site's depot if that has had a session at the connector, and change no session of another depot.

**Rejected.** An index of all session ids would double the writes of each session. The control state would have to keep each charger's former depots for as long as a spool may wait.

**Tests.** `TestSpoolCountsEachSessionOnceAfterAnyNumberOfLaterOnes` and `TestSiteChangesNoSessionOfAnotherDepot`.

**What remains.** A late session is still dropped where it cannot be told from a counted one: without a start, beside a record without an id, or among over 1,024 starts of its depot. `TestLateSessionWithoutAStartCountsAfterManyLaterOnes` is expected to fail. A moved charger's sessions need an id, and an earlier session in that depot. Energy that a register has already added to the new depot's intervals stays there.

**Cost.** 9 bytes for each session. A former site's stolen key can add sessions in its own depot under the id of a charger that has left.
