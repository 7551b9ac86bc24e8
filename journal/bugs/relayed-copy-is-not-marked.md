# A copy that is relayed while the outbox is unreachable is not marked

- **Found by** the recorded check, run by a model: once in seed 11 with `--operator-rate 50`. It is open.
- **How it showed:** The CSMS lost its reply to a directly relayed sample while the outbox did not answer. The gateway relayed the sample again under the same id, and it was never listed as `possibly_duplicated`.
- **Cause:** `finishEntry` forgets a delivered message unless an append may have stored it.
- **A fix that was considered, and not built:** Keep the message until the outbox takes it, and finish its attempt at once. If the gateway failed between those two commands, the CSMS would get a third copy after later messages. A command that only adds a mark avoids that, and needs a new kind of record entry.
- **Test:** `TestKnownFaultOfACopyThatIsRelayedWhileTheOutboxIsUnreachable`, which is expected to fail. The recorded check has no exemption for it.
