# Rules that ended at one instant lost their records

- **Cases:** `store-expiry-of-many-caps-drops-history` and `rules-mass-expiry-drops-audit`, found by independent tests, run by models.
- **Symptom:** 60,000 caps with one end lost up to a quarter of their history, and 250,000 rules 56,095 audit entries.
- **Cause:** Each entry deleted 1,000 ended rules, faster than their records left the queues.
- **Fix:** An entry drops no record, and the deletions wait for a backlog. See [Queues of facts](../fact-queues.md).
- **Test:** `TestEndedRulesWaitForABacklogOfTheRecordStore`, and the cases.
- **Cost:** Ended rules stay for some seconds longer.
