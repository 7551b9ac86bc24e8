# A revoked admin token removes a store member and downloads a backup

- **Case:** `clients-revoked-admin-removes-store-member`, found by the independent test of the clients, run by a model.
- **Symptom:** Requests waited on a cut-off api node, and succeeded when the partition healed.
- **Cause:** Backups and the three changes of membership carried no token. Only the api node's stale directory checked it, and the restrictions after a restore.
- **Fix:** The leader authorizes the caller after a linearizable read, and cancels a waiting change once its caller is revoked. The api node's own check of a restore is gone.
- **Test:** `TestLeaderAuthorizesBackupsAndMembershipChanges`.
- **Cost:** One quorum round for each change of membership.

A change of membership is a Raft entry, which the state machine cannot refuse. One that has been proposed when a concurrent revocation commits still takes effect.
