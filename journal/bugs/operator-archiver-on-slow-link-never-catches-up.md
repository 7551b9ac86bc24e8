# An archiver on a slow link stopped after one large batch

- **Case:** `operator-archiver-on-slow-link-never-catches-up`
- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** At 4 and 8 Mbit/s, the archiver repeated one read without end. After 91 s it had received 45 MB and stored none of it.
- **Cause:** A read of up to 8 MiB had 6 s in all.
- **Fix:** The timeout applies to each pause. The read is now a download, which goes to one api node at a time, since two would share the link. A smaller response would still have failed on a slower link.
- **Test:** `TestOnlyAPauseEndsASlowRead`
- **Cost:** With several api nodes, a probe precedes each read, and a node that freezes between the two costs 6 s.
