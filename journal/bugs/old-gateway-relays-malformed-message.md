# An earlier gateway relays a malformed billing message that a later one has stored

- **Found by** an independent test of the gateways' fixes on real processes, run by a model. It is open.
- **How it showed:** In a rolling upgrade the CSMS got an invalid frame 4 times, and the charger's next start arrived 7 to 22 s late. Nothing was lost.
- **Cause:** Such a message is stored as pending, and only a gateway of cluster version 6 rejects it at its attempt.
- **Not taken:** Storing it only from version 6 on, because it would be answered and lost until then, which is worse than the delay. No other fix has been tried.
- **Test:** `TestKnownFaultOfAMalformedMessageThatIsPending` is expected to fail. It shows the pending payload, and runs no earlier gateway.
