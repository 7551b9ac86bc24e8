# A re-elected leader committed fragments of its earlier term

Case: `store-stale-fragments-stop-all-stores`. Found by the independent test of the store, run by a model.

## How it showed

The quorum was lost for under a second during large batches, and the same member led again. All three stores then exited with
`a fragment has index 1, expected 6`, at every start, and `cluster override` failed with the same error.

## Cause

Validating 100,000 rules takes up to 2 s. The write then went to the proposer of the term in which it had arrived, and `Propose` asked only
whether the node leads now. The ended term's proposer appended up to 8 leading fragments in the middle of the new term's write.

The suspected silent divergence is real. If both writes had the same number of fragments in the log, the indices fitted. Followers then
decoded the start of one write with the end of the other, without an error in our test, while the leader applied and acknowledged its own copy.

## Fix

- `Propose` takes the term and refuses any other. That covers every user of an ended term: writes, sessions, ticks and timers.
- An entry is assembled only from fragments of one proposer. Old logs can show that too: each proposer counts its proposal ids up from a random
  64-bit value, so the ids of one entry's fragments are close together. Snapshots now keep those ids.
- An interrupted entry whose indices fitted is applied, as the leader that acknowledged it did. One whose indices did not fit is discarded.
  Nobody had acknowledged it, since every member stopped before its end.

## Options that were rejected

- An entry id in each fragment protects only new logs.
- Discarding every interrupted entry loses the acknowledged write of the silent variant.
- Applying every entry whose fragments are all in the log diverges: a member that took its snapshot just after the interruption no longer has the first ones.

## Tests

`TestReelectedLeaderRefusesProposalsOfItsEarlierTerm`, `TestEndedTermAppendsNothing` and `TestInterleavedFragmentsAreNeverJoined`.

The binary of cd1c64c poisoned two clusters while a client recorded its acknowledged safety rules. This build started on both, returned all
137 and 134 rules with their versions, and the members' state checksums agreed. `cluster override` read all six directories.

## Cost and limit

A lane keeps up to 8 MiB of abandoned fragments until its next large write completes.

A follower of cd1c64c whose snapshot was taken during or after the silent variant has the wrong bytes or state in that snapshot, and no replay
can repair it. The comparison of state checksums reports that.
