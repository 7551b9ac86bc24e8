# A disconnect made the gateway forget a missing guard

- **Found by** the independent test of connectors and credentials, run by a model. Cases: `edges-unanswered-guard-write-frees-charger`, `edges-disconnect-cancels-guard-renewal`.
- **How it showed:** A later failed write left the charger without any profile: 52 A on 40 A.
- **Cause:** Only a reply marked the guard as failed, and the doubt after a boot was only in the owner's memory, until the lease was accepted.
- **Fix:** The handover marks the guard as unconfirmed from the moment that its write is sent. The store keeps the doubt from before a boot's acceptance until a reading or a new guard ends it.
- **Tests:** `TestGuardWhoseWriteIsUnansweredIsRepairedBeforeTheNextLease`, `TestGuardIsRenewedIfAConnectionEndsDirectlyAfterABoot`.
- **Attempts:** At first the mark was sent together with the call, and could be lost with it. The call now waits until the store has the mark; see `TestTwoFailedWritesLeaveAProfileAlthoughNoReportReachesTheStore`.
- **Cost:** Every boot waits for a write to the store, and a write of the guard adds two.
