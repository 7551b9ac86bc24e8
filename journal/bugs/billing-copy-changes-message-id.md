# A billing message reached the CSMS twice under different ids

- **Found by** the independent tests of the gateways and of the recorded load, run by models (`gateway-duplicate-changes-message-id`).
- **How it showed:** The CSMS saved a start, ended before its reply, and answered the next attempt with `InternalError`. The third attempt had another id, so the CSMS opened a second transaction.
- **Cause:** The id changed after every error and every `billing retry`, also when an earlier copy may have been carried out.
- **Fix:** The outbox stores the id of the first attempt without a reply as `unanswered_message_id`, and all later attempts use it. A restored message keeps the id of its first attempt after the restore.
- **Not taken:** Never changing the id, because a CSMS that caches its replies would repeat a passing error. Returning to the original id, because the unanswered attempt may itself have followed an error.
- **Tests:** `TestAllCopiesThatTheCSMSCarriesOutHaveOneID` runs all 81 sequences of four errors, rejections and lost replies, with and without the outbox.
- **Cost:** A CSMS that caches an error for such an id never got the message, until [a later fix](billing-cached-error-blocks-outbox.md). The fix takes effect at cluster version 6.
- **Later:** A direct relay that [loses its reply together with the charger's connection](billing-direct-copies.md) keeps its id too.
