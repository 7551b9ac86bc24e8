# A gateway answered a billing message before the store had its copy

- **Found by** the independent test of real clients, run by a model. Cases: `clients2-unstored-billing-copy-is-lost`.
- **How it showed:** A gateway failed while the store stalled, and a `StopTransaction` that the charger had dropped after an error never arrived.
- **Cause:** The answer and the report of the copy left together.
- **Fix:** A status asks for a receipt, which the owner sends once the store has that handover. The answer waits for it.
  Also, rejected samples no longer displace a start or a stop, a large stop is kept with its first and last sample, and the CSMS's refusal of a deferred start stops its transaction.
- **Tests:** `TestBillingMessageGetsNoErrorBeforeTheStoreHasItsCopy`, `TestStorageReceiptFollowsTheCommitOfTheHandover`, and the others of `deferral_test.go`.
- **Cost:** One write to the store before the first answer. While the store is down too, the gateway closes the connection instead of answering.
