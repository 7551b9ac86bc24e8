# Recovering a store node whose disk may be old

## Problem

A write commits on A and B while C is down. B's disk is rolled back and A stops. Plain Raft lets B and
C elect a leader, and the write is lost (`TestOldDiskLosesTheWriteWithoutRecovery`). The starting
design answered this with reasoning and no proof:

- A restarted node catches up from a leader that has completed a quorum round without it. With an old,
  empty or corrupt disk, it does so under a new Raft ID.
- A high-water mark on tmpfs lets a plain restart rejoin at once.
- After a full power loss the nodes compare logs, and resume when all are present.

## Where the design failed

**A quorum round is not enough to keep the old ID.** A node without a mark cannot tell that its disk is
old, and neither can the leader if all that the node lost is a vote. With five nodes:

1. A leads term 5. C campaigns for term 6. B votes for it; the request to E is delayed.
2. B comes back with a disk from before that vote, and no mark.
3. A completes a quorum round with D and E. B catches up from A, and misses no entry.
4. E gets C's request and votes. C leads term 6 with B, C and E.
5. D campaigns for term 6, and leads it with A, B and D.

`TestForgottenVoteElectsTwoLeadersUnderTheOldID` plays this. So a node without a mark always takes a
new ID when there is a leader, even after a mere reboot. It keeps its log, so this costs three small
commits and no snapshot, and its safety is plain Raft's.

**"Compare logs" needed rules.** The first plan was to agree on the best log and force a new
configuration onto it. That declares entries committed outside Raft, and every crash in the middle
needed a rule of its own, so it was dropped on paper. Instead each node decides alone, keeps its ID and
lets an ordinary election follow. Each rule was removed in turn, and 300 random schedules and the
scripted scenarios were run:

| Rule removed | Failing schedules | Scenario that fails |
|---|---|---|
| Vote only for logs as good as the best reported one | 13: lost writes, divergence | `ResumedNodeVotesAsIfItHadTheBestLog` |
| Wait for all voters, not all but one | 2: lost writes, divergence | `OldDiskWaitsForTheNodeWithTheWrite` |
| Move past the highest reported term | 1: a leader relied on a lost acknowledgement | |
| The log must contain the marked entry | 31 | `OldDiskWaitsForTheNodeWithTheWrite` |
| A report must echo a challenge from after the restart | 0 | `BeaconsFromBeforeARestartAreNotReports` |
| A learner's log does not count as the best, since it cannot lead | 0 | `LearnerWithTheLongestLogDoesNotBlockRecovery` |
| Announce an overwrite in the mark before the write | 0 | `KillDuringAnOverwriteDoesNotMakeTheDiskLookOld` |

The last three scenarios were written because the random schedules missed those removals. That the
challenge also changes whenever a peer restarts rests on reasoning alone.

**A mark cannot be compared by (term, index).** A follower's log can go from a higher to a lower last
term when a new leader overwrites it, so an old disk can look newer than the mark. The disk must
contain the marked entry. A kill between an overwrite and the next mark would then make a current
disk look old, so the mark first names the replacing entry as an alternative.

**"All present" is not enough when most disks are empty.** The write may have been on those alone. The
nodes then wait for the operator.

## What the simulation found in the implementation

| Seeds | Finding | Change |
|---|---|---|
| 1 of 2,000 | A node that restarted in the middle of an overwrite panicked at its first write. | The mark is rebuilt from the disk at a start. |
| 1 of 2,000 | C's promotion was committed, and only leader A knew. A's disk was wiped. B still counted the voters {A, B}, and waited for ever. | Not fixed, only narrowed: that commit is now announced at once, not with the next heartbeat. |
| 3 of about 8,500 | A voter was removed while its replacement was still a learner and another disk had just been wiped. Too few voters with logs remained. | A voter is not removed while another member has no vote. |

The second changed the simulation's fault limit, which had counted C as healthy from the commit on. It
now counts C as failed until C's own disk shows the promotion, which is when C reports itself ready.
The library applies a configuration only once it is known to be committed, so some such window exists
with any order of changes. No write was lost in any of these.

## Order of a rejoin

Add the learner, remove the old ID, promote the learner. Promoting first would give one node two votes
of four, and its next reboot would stop the cluster for good. A promotion follows its removal before any
other change, even if the learner has failed meanwhile; otherwise two rejoins would shrink five voters
to three, and a write could be acknowledged on two disks.

## Result

Seeds 1 to 30,000, half with three and half with five members and each 12 s of faults: 1,321,681
faults, 202,645 wiped or rolled-back disks, 317,703 terms with a leader, 22.9 million acknowledged writes
and 7.7 million reads. No write was lost, no replica diverged, no read was stale, and every healed cluster
had all its members voting again. Seeds 30,001 to 38,000 passed too, after batches were paced.
With recovery bypassed, a few dozen schedules are enough to lose a write
(`TestRandomFaultsLoseWritesWithoutRecovery`).

## Known limits

- A node in the middle of a rejoin counts as failed. Losing another disk of three in that window, about
  100 ms plus the catch-up, needs the override, although nothing is lost.
- The mark cannot detect a restore of memory and disk together.
- The argument assumes that a message cannot reach a process that started after its sender ended. TLS
  connections give that, and the simulation models it.

## A slow follower that needed one snapshot after another

The leader kept extra entries only during a snapshot's transfer, or for a learner. A voter that had the snapshot but not
yet the entries after it could lose those, and then needed the next snapshot. We simulated a follower whose link is
slightly faster than the log grows, with a snapshot of six times Raft's window, which corresponds to 96 MiB.

| Link / log rate | `a98f7ba` | `2d926eb` | Entries kept for every live follower |
|---|---|---|---|
| 1.15 | Behind after 19 snapshots | Behind after 24 snapshots | 21 s, 1 snapshot |
| 1.25 | Behind after 19 snapshots | Behind after 26 snapshots | 12 s, 1 snapshot |
| 1.5 | 10 s, 2 snapshots | 6 s, 1 snapshot | 6 s, 1 snapshot |

The leader now keeps what a follower with a recent beacon still needs, up to the bound that a transfer already had.
