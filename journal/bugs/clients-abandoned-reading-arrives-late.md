# An abandoned reading was saved after an outage

- **Case:** `clients-abandoned-reading-arrives-late`
- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** 260 A on 200 A, after the kernel had retransmitted a request for 27 s.
- **Cause:** A reading had no age.
- **Fix:** See [The age of a reading](../reading-deadlines.md).
- **Tests:** `TestAbandonedReadingIsRefusedWhenAProxyDeliversIt`, `TestReadingAfterItsDeadlineIsRefused`
- **Cost:** One more round trip for a client's first reading, and so for each `meter report`.
