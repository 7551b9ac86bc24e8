# A store with a corrupt identity never rejoined

Case: `store-corrupt-identity-never-rejoins`. Found by the independent test of the store, run by a model.

**How it showed.** One flipped bit in `identity.json` made the directory look like another cluster's or member's.

**Cause.** It was the only file of the Raft state without a checksum.

**Fix.** It has one, which is checked before the format version. A directory of an earlier release gets it at its first start.

**Test.** `TestNoFlippedBitChangesTheIdentity` flips every bit in turn.

**Cost.** An identity that is edited by hand counts as corrupt.
