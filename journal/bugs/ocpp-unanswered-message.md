# One message without a reply blocked all later ones, unnoticed

- **Found by** the independent tests of OCPP and of connectors, each run by a model. Cases: `ocpp-closing-message-blocks-charger`, `edges-unanswered-billing-blocks-silently`.
- **How it showed:** A status at which the CSMS closes the connection was sent 13 times in 120 s, and no billing message. An ignored `MeterValues` showed no fault.
- **Cause:** The message stayed first in the queue, and only an error reply counted as a failure.
- **Fix:** A close or a timeout counts against the message in flight, which then goes last. Status names it from the second time. A status is discarded only after three failures between which the CSMS has answered other calls, so a CSMS that hangs loses none.
- **Tests:** `TestStatusAtWhichTheCSMSClosesBlocksNothing`, `TestStatusOutlastsACSMSThatAnswersNothing`, `TestBillingMessageWithoutAReplyIsNamed`.
- **Attempts and what remains:** Billing messages keep their order, so an ignored one still holds up the later ones for 24 hours.
- **Cost:** None.
