# The death of the store's leader took a site on a slow uplink to its offline limit

- **Case:** `sites-leader-failure-resends-all-rules`
- **Found by:** the independent test of sites, run by a model.
- **How it showed:** With 11,520 rules behind 256 kbit/s, the depot had 960 A instead of 3,840 A from 10 to 15 s after the leader's death.
- **Cause:** A new stream began with all rules of a depot that had had any change meanwhile, and no confirmation overtakes that update.
- **Fix:** A site [gets only the rules and planning items that have changed](../early-updates.md#sending-only-what-has-changed). That entry has the other options.
- **Tests:** `TestReconnectedSiteGetsOnlyWhatHasChanged`, `TestReconnectedSiteHasWhatANewOwnerWouldGet`, `TestSiteGetsAllRulesOnceItsChangesAreForgotten`
- **Cost:** Up to about 10 MB in each store of a fleet with sites.
