# An operator's batch delayed the safety cuts of its depot

- **Case:** `limits-operator-batch-delays-cut-of-its-depot`
- **Found by:** an independent test of the system's limits, run by a model.
- **How it showed:** With 28,800 rules at 70 ms and 1% loss, a cut took 4.3 to 5.0 s. On a site's uplink it took up to 19 s, and the depot fell to its offline limit.
- **Cause:** The owner applied a safety rule only after the last byte of its depot's earlier updates, and the socket held 128 KiB at any rate.
- **Fix:** Safety caps and readings overtake them as lower limits, and confirmations overtake routine updates. The case now takes 0.4 to 0.5 s. [The account](../early-updates.md) has the other options.
- **Tests:** `TestASafetyCapLimitsADepotThatWaitsForALargeUpdate`, `TestASafetyCapAndAConfirmationOvertakeWhatASlowLinkHasNoRoomFor`, `TestSlowSessionSchedules`
- **Cost:** A system call for each message to a distant owner, at most. The cap history has a gap while an update takes over 1.2 s.
