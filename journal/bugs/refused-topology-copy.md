# The delayed copy of a refused `PUT /v1/topology` undoes a later edit

- **Case:** `store-refused-topology-copy-undoes-next-write`, found by the independent test of the store, run by a model.
- **Symptom:** The first copy got 409. The second was saved later, and restored 32 A over an acknowledged 16 A.
- **Cause:** The api node refused by the topology that it had read, so the store recorded no refusal.
- **Fix:** `commitRefusal` sends every such refusal of a keyed request through the log. One step after the attempts covers missing depots, preconditions, CSV merges and the size of the difference.
- **Test:** `TestDelayedCopyOfARefusedTopologyIsRefused`.
- **Cost:** One more log entry for a refused request with a key. If that fails, the answer is 429, 503 or 504 instead of the refusal.
