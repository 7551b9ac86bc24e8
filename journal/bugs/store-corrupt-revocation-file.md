# One flipped bit made a store ignore later revocations

Case: `store-corrupt-revocation-file`. Found by the independent test of the store, run by a model.

**How it showed.** With `revision` changed from 102 to 902 in `revoked-keys.json`, a store accepted a key that was revoked later. A flip in `format_version` made every start exit.

**Cause.** The file had no checksum, and its revision outranked the replicated state for good. This repeats [the corrupt identity](corrupt-identity.md).

**Fix.** This file and `log-ends.json` end with a CRC, which is checked before the version. A file of v0.5.0 has none, so a member also takes the state's list once it has caught up.

**Test.** `TestNoFlippedBitChangesACheckedFile` and `TestMemberWithAWrongRevisionInItsFileFollowsLaterRevocations`.

**Cost.** A file that is edited by hand counts as damaged. v0.5.0 ignores the new field.
