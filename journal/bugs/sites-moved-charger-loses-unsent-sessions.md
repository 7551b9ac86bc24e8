# A site node's unsent sessions were dropped after their charger had moved

It was listed among the known faults.

**How it showed.** Two chargers served their first vehicles at an offline site, which failed, and then moved to another depot. Of 18, 9 and 28 Wh, each lacked the first session.

**Cause.** A site may not write the sessions of another depot's charger, and the only evidence that the charger had been its own was an earlier session. Sessions without an id were dropped in any case.
The case showed a third cause. The late report of an owner between two others hid all later-arriving reports of the owners before it, because a handover keeps one position.

**Fix.** A site lists its chargers after each edit and every hour, and the store keeps those that it can confirm. Moved sessions without an id take the path of late readings, but change no other depot's record. An owner between two others gets a handover of its own.

**What else was tried.** A separate account for each site needs no evidence. But the new depot counts the repeated sessions again unless it trusts that account, and then a stolen site could suppress any charger's sessions.
The first split of a handover doubled a session in 6 of 20,000 random orders, since two handovers then refer to one record. Now the first to count in it decides, and all 20,000 are exact.

**Test.** `TestFirstSessionOfAConnectorOutlastsItsMove`, `TestSessionsWithoutAnIDOutlastTheirMove`, `TestOwnersWithOnlyLateReportsLoseAndDoubleNoEnergy`, and the case of this name.

**Cost.** One key for each charger of a site. A charger that is added in the 2 s before an outage has no evidence.
