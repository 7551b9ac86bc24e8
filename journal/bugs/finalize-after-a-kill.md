# `cluster finalize` succeeded right after a store was killed

- **Found:** by the independent test of the operator's tools, run by a model.
- **Symptom:** An operator who had stopped a store to roll it back could still finalize, after which that store needs the new binary.
- **Cause:** A store counts as reachable for 0.5 s after its last report, another node for 2 s, and a site for 5 s.
- **Fix:** Only reports that arrive over 0.2 s after the request count. A node that stops during the call can still be missed, as if it had stopped just after.
- **Test:** `TestFinalizationIsRefusedRightAfterAMemberHasStopped`.
- **Cost:** The call takes up to 0.7 s, or 2.2 s with sites, and a refusal 3 s.
