# A rejected notification blocked all billing messages

- **Found by** the independent test with libocpp and MicroOcpp, run by a model. Cases: `clients-rejected-security-event-blocks-billing`.
- **How it showed:** libocpp kept repeating a `SecurityEventNotification` that the CSMS does not implement, and its transactions waited behind it.
- **Cause:** The raised attempts apply to the charger's whole queue, but the gateway ended the repetitions only of a transaction's messages.
- **Fix:** A notification that is repeated after an error counts as a billing message, and is deferred after 15 minutes. If the CSMS lacks the action, the second attempt gets a result. Status names both.
- **Tests:** `TestRepeatedNotificationThatTheCSMSRejectsLeavesTheBillingQueue`.
- **Cost:** None.
- **Found by the independent test of the fix,** run by a model: two equal notifications passed for a repetition and held up transactions (`fixes-equal-notifications-block-billing`). Only a transaction's message now does that; see `TestEqualNotificationsHoldUpNoTransaction`.
