# A copy in the other OCPP version blocked a charger's billing

- **Found by** the independent test of real clients, run by a model. Cases: `clients2-version-change-blocks-billing`.
- **How it showed:** The CSMS returned from an outage with 2.0.1, and got seven `StopTransaction` and no `TransactionEvent` in 90 s.
- **Cause:** The handover's calls were sent on any connection. Since the fix that keeps a message through errors of the CSMS, later ones waited for 24 hours behind it.
- **Fix:** A call's version follows from its action and fields, which also works for stored ones. One of the other version is never sent on the charger's connection to the CSMS. If the charger no longer has it, it stays in the handover, and status names it.
  That alone left such a bill undelivered for good. So the gateway replaces the idle connection with one of the other version, sends the copies, and returns.
- **Tests:** `TestCopiesOfAnotherVersionHoldUpNoBillingAndWaitForThatVersion`, `TestOnlyCopyReachesTheCSMSAfterAChangeOfVersion` and the others of `other_version_test.go`.
- **Found by the independent test of the core,** run by a model: the first fix dropped the copy of a message that the charger still had, to avoid a duplicate. A new stack lacks the old queue, so that stop was lost (`core3-upgrade-drops-stored-stop`). It is now delivered, and arrives twice if the charger repeats it.
- **Cost:** While such a copy waits, the CSMS loses that charger for two dials on each of its connections and once an hour, or for 17 s more if it does not reply. The other connection has no `BootNotification`, which a CSMS may require.
- **Found by the same test,** as a lead: both dials of the switch inherited the backoff of the outage, which kept the charger from the CSMS for 47 to 64 s. They now reset it, and the switch takes 1.0 to 1.3 s on real processes. See `TestOnlyTheTwoDialsOfAVersionSwitchSkipTheBackoff`.
