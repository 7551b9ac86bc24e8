# The outbox knew nothing of copies that were relayed directly

- **Found by** reviews of earlier billing fixes, by a model, which left each as a test that was expected to fail. Case: `gateway-repetition-changes-message-id`, also with `--reconnect`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A gateway failed while the CSMS carried out a stop. The CSMS answered the charger's repetition with an error, and then got the stop under a second id. | The next gateway took the repetition for a new message, whose id changes after an error. | A message keeps its id unless its timestamp proves that it began on this connection. If only a new id delivers it, the outbox marks it. | `TestRepetitionByTheChargerKeepsItsIDThroughErrors`, `TestRepetitionByTheChargerIsMarkedIfOnlyANewIDDeliversIt` |
| A copy was not listed as `possibly_duplicated` if the outbox was unreachable at the time, or if the charger had reconnected to the same gateway. | Only a stored message could be marked. | The gateway reports the copy without its payload, in `EndBillingTransaction.relayed_copy`. It keeps unreported copies and the unanswered message for the charger's next connection. | `TestCopyIsMarkedAlthoughItsReplyIsLostWhileTheOutboxIsUnreachable`, `TestCopyIsMarkedIfTheChargerReconnectsBeforeItsResult` |
| A gateway of v0.5.0 sent the CSMS a stored message that was not JSON. | That message stayed pending until the CSMS was back. | The gateway rejects it directly after the append. | `TestMalformedMessageIsRejectedWithoutTheCSMS` |

- **Tried:** Sending a copy only through the outbox marks each one, and needs no new field. But a full outbox then held the message in its charger although the CSMS was back, which `TestMessageGetsNoResultWhileNeitherTheCSMSNorTheOutboxTakesIt` forbids.
- **Not taken:** Doubting only the first message of a connection, because a charger with a queue for each connector may repeat another one first.
- **Cost:** A CSMS that repeats its error for a known id gets such a message [after about 30 s or 5 retries](billing-cached-error-blocks-outbox.md). Both changes of the outbox take effect at cluster version 6.
- **What remains:** A gateway has no disk, so a copy stays unlisted if the gateway fails before it has reported it. Listing every message that may precede its connection would bury the real copies.
  The same holds if the charger moves to another gateway, which takes the queue (`TestKnownFaultOfACopyThatItsGatewayCannotReport`).
  A malformed message is pending for two commits, or until the end of an attempt that is under way.
