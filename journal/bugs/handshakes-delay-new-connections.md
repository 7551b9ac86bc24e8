# Handshakes without a token delay a safety client's new connection

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** 7,000 handshakes from its address delayed it by up to 3.2 s. Many addresses can take all 16,000 connections.
- **Cause:** A token arrives only after the handshake. Until then the address is all that tells clients apart.
- **Fix:** None is possible in the node: any order of indistinguishable handshakes makes some client last, and that may be the safety client. Addresses already take turns, and [the earlier attempts](../rest-api.md) did not help within one address. Only a firewall, a proxy or a listener of its own can tell such a client apart.
- **Test:** `TestHandshakeOfASafetyClientDoesNotWaitForAFloodFromItsHost` is expected to fail.
- **Cost:** None.

A gateway's handshakes wait in one queue for the same reason: a charger's certificate arrives after the costly part. `TestHandshakeOfAChargerDoesNotWaitForAFlood` shows that order, and is expected to fail.
