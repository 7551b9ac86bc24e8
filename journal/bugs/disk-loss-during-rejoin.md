# The loss of a disk during another member's rejoin needs an override

Found by the simulation of the consensus. It stays open. No write is lost.

**How it shows.** C has lost its disk and rejoins. Before C knows that it votes again, A loses its disk too. The cluster waits for good, and all leases expire.

**Cause.** Two of three disks are then lost, as far as B can tell. B counts the voters A and B, and cannot know what A has committed with others since.

**Attempts.** Announcing the promotion's commit at once [narrowed the window](../store-recovery.md#what-the-simulation-found-in-the-implementation). Raft applies a configuration only once it is known to be committed, so every order of the changes leaves one.
Resuming from B alone would be an automatic override, and could lose acknowledged writes unnoticed. We chose to wait.

**Test.** `TestDiskLossDuringARejoinNeedsNoOverride` is expected to fail. `TestDiskLossDuringARejoinCostsOnlyProgress` checks that nothing is lost.
