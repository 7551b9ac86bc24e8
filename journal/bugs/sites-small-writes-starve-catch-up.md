# A stream of small writes kept a restarted site from serving its depot

- **Case:** `sites-small-writes-starve-catch-up`
- **Found by:** the independent test of sites, run by a model.
- **How it showed:** With more writes than its 256 kbit/s carry, a restarted site had not started after 75 s. All leases had expired, and a safety cap had no effect.
- **Cause:** The parts of a large update were sent only while no other update waited.
- **Fix:** They get as many bytes as the fragments of those updates. Sending only the parts would have starved the other depots of a central owner, and the confirmations on which a stream lives.
- **Test:** `TestUpdatesThatFillASlowLinkLeaveHalfOfItToDeferredParts`
- **Cost:** On a full link, routine updates have half of it while a large one is sent.
