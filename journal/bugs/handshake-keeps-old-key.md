# A handshake during a renewal kept the node's old key

- **Found by:** the independent test of recovery, run by a model, once in 22 renewals.
- **Symptom:** `key revoke` of the old key got "node api-2 is connected with this key". With the stores paused during the reload, that happened in 3 of 3 renewals, 15 s later.
- **Cause:** A node closes the links that it opened with another key, but read that key only after the handshake.
- **Fix:** A handshake fails if the key has changed since its start, and the client dials again. All three revocations then succeed.
- **Test:** `TestHandshakeThatOverlapsARenewalLeavesNoConnectionWithTheOldKey`.
- **Cost:** None.
