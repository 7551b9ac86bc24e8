# The record store in a restore or override

The plan of a recovery judged only the control log. The record store was chosen later, in the import: the copy of the recovered state's group with the most entries.
Eight cases on real processes lost billing messages that way, and most of them printed that nothing was lost.

The invariant is now: **a recovery keeps all that either group acknowledged before the time that it prints, and reuses no number.**

## Which group

| Option | Result |
|---|---|
| The group that the recovered state names | An undo with an earlier backup found only the abandoned group, and dropped all later bills. |
| Merge all groups | Rejected without a trial. Two outboxes cannot be merged, since each may have delivered what the other holds. |
| Each group stores its ancestors' positions | Rejected. It answers only whether to warn, which one time in `RecordGroup` does too. |
| **The latest group that any given control state of this cluster names** | Chosen. Revisions order the generations, since each starts at the wall clock. It yields to an earlier copy that has more than it imported; [my first rule for that](bugs/operator-second-restore-keeps-older-records.md) lost a newer backup's records. |

That was not enough for the undo of a recovery, which moves the naming state away. So each import also writes `provenance.json`, with the cluster's origin and its own time. Such a group counts if it has a later committed entry than the named ones.

## Which copy

A copy is an export with committed entries only (a backup, an archive, a member's database or nothing), followed by a member's log. Each log is combined with each export that it continues, so a corrupt database costs nothing while its log reaches back to another export.

Copies rank as in an election, by term and then by length. I first planned to store the term and the time in each database's position, which would have waited for the finalization.
That proved unnecessary: logs and manifests have the term, and a copy that lacks another's committed entries comes last whatever its term.

The plan reads the whole chosen database once. Otherwise a dry run would promise a copy that a corrupt block then withholds. That costs one more scan of the database for each restore, which I did not time at full size.

## What it prints

The comparison of the voters' logs now runs for each group, and `combineVerdicts` prints the earlier time of those that are not proven complete. An idle group's last entry can be old, so a proven group bounds nothing.
Lost records alone disable no token and hold no depot, because no limit depends on them. `RecordGroup.loss_start_unix_micros` carries their time to a repeated recovery, until the confirmation.

## The check

`TestRecoveryKeepsAllBeforeItsPrintedTime` runs three stores in one process through random backups, stopped members, deposed record leaders, lost and corrupt directories, restores, overrides and confirmations.
After each recovery it compares every acknowledged rule and bill with the verdict, and it requires new sequences. Before the fix, 2 of its first 4 seeds failed. `-recovery-seeds` runs more than the default one.
