# A diverged store serves until its checksum is compared

Found by a review of the earlier journal, made by a model. It has not occurred in this build, and stays open.

**How it would show.** A leader whose state differs from its log's answers reads and writes wrongly. [Joined fragments](bug-stale-fragments.md) caused such states in cd1c64c.

**Cause.** One member applies an entry and answers. States are compared only once a minute, and each election restarted that minute, so elections in a row could postpone it without end.

**Partial fix.** Each term also compares after 5 s. That includes the first term after an upgrade.

| Option | Why not |
|---|---|
| Answer only once a follower has reported the same result | Every read would need a follower's answer, and every write its application. That is a new read and write path. |
| Compare more often | It costs as much CPU as a snapshot, and leaves a window of any length. |
| Stop when no majority agrees | With one member down, one bad member would stop the fleet. |
| Repair a snapshot that holds joined fragments | Not possible. The log before it is deleted, and the snapshot is valid. All followers joined the same bytes, so they outvote the one correct member, whose state remains only in its `DATA/corrupt`. |

**Why no complete fix exists.** With one of three members down, the other two look the same whichever of them has diverged, so they can only both serve or both stop.
With all three up, a member's memory can change after any comparison, so only a client that compares several members' answers is safe. To compare states before each answer would not close that window,
and one checksum of 600,000 chargers takes 54 ms on an idle machine and 160 ms on a busy one, which allows under 20 answers a second. We built neither.

**Tests.** `TestStatesAreComparedSoonAfterAnElection`. `TestDivergedLeaderGivesNoWrongAnswer` and `TestCorruptSnapshotsOfAMajorityLoseNoWrite` are expected to fail.

**Cost.** One more checksum in each term.
