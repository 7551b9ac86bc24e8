# A restore undoes a later revocation (open)

**Found by** the review of the [restore's confirmation](restore-confirmation.md), run by a model. It has no script.

**Symptom.** A token or key that was revoked after a backup works again once that backup is restored.

**Why the state cannot fix it.** The backup is the same with and without the revocation. So the store can only distrust all its tokens or none. Until the
confirmation it restricts all of them to reads and safety cuts. Refusing those too, or revoking all tokens, would block every safety automation and meter just after a disaster.
The confirmation is the admin's attestation that revocations were repeated. A real fix needs a record of revocations outside the store.
