# A removal was accepted beside a voter that stored nothing

Case: `store-removal-costs-quorum`. Found by the independent test of the store, run by a model.

**How it showed.** One follower's `fdatasync` hung, the removal of the other was accepted, and no write committed afterwards.

**Cause.** A voter counted as healthy if its peer statuses arrived, which need no disk.

**Fix.** Before a removal, the leader appends an empty entry, and refuses unless a majority of the remaining voters stores it within 2 s.
Comparing with a recent commit index would miss a hung disk in an idle cluster.

**Test.** `TestRemovalNeedsAMajorityThatStoresEntries`.

**Cost.** One more commit for each removal.
