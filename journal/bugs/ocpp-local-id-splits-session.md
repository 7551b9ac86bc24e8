# A reconnect split a transaction that kept the charger's own id

- **Found by** an independent test of the gateways' fixes on real processes, run by a model (`gateway-local-id-splits-session`). It was a regression of [an earlier fix](ocpp-register-counts-any-value.md).
- **How it showed:** A transaction began offline with a positive id of the charger, which reconnected before a sample had shown that id. One session of 79 Wh became two, of which the first had 0 Wh.
- **Cause:** Any unknown id after a handover passed for a later transaction, because the handover may be from a backup.
- **Fix:** The handover has `may_have_local_id` from a start that is over 2 s old until the first sample with an id. An unknown id then belongs to that transaction.
- **Not taken:** Applying the rule only with `profile_doubt_epoch`. That stays set for ever after one restore, and a handover can be outdated without one.
- **Tests:** `TestTransactionWithAPositiveLocalIDStaysOneSession` reconnects after each message.
- **Cost:** One field in the handover, which earlier versions ignore.
- **What remains:** A backup that has such a start and none of its samples gives that session the energy of later ones. The messages are the same as those of one long transaction with a local id.
