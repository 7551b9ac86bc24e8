# A diverged store serves until its checksum is compared

Found by a review of the earlier journal, made by a model. It has not occurred in this build, and stays open.

**How it would show.** A leader whose state differs from its log's answers reads and writes wrongly. [Joined fragments](stale-fragments.md) caused such states in cd1c64c.

**Cause.** One member applies an entry and answers. States are compared only once a minute, and each election restarted that minute, so elections in a row could postpone it without end.

**Partial fix.** Each term also compares after 5 s. That includes the first term after an upgrade.

| Option | Why not |
|---|---|
| Answer only once a follower has reported the same result | Every read would need a follower's answer, and every write its application. That is a new read and write path. |
| Compare more often | It costs as much CPU as a snapshot, and leaves a window of any length. |
| Stop when no majority agrees | With one member down, one bad member would stop the fleet. |
| Repair a snapshot that holds joined fragments | Not possible. The log before it is deleted, and the snapshot is valid. All followers joined the same bytes, so they outvote the one correct member, whose state remains only in its `DATA/corrupt`. |

**A shorter interval, tried and dropped.** In the simulated cluster of three, the leader had a wrong checksum, and one follower computed each checksum late. These are the times until the leader stopped:

| Interval | No delay | Follower 1.5 s late | Follower 6 s late |
|---|---|---|---|
| 1 s | 1.2 s | Not in 3 minutes | Not in 3 minutes |
| 5 s | 5.2 s | 6.5 s | Not in 3 minutes |
| 60 s | 60.2 s | 61.5 s | 66.0 s |

Members report only their latest checksum, so one that is an interval late is never compared. A list of checksums would repair that, but not close the window. On a busy machine,
one checksum of 60,000 chargers took 56 ms with a rule each, and 265 ms with 720,000 rules. At 5 s that is 1% to 5% of a core on every member.

**Refusing clients without a majority, tried and dropped.** A leader whose checksum a peer contradicted, and no majority confirmed, refused new calls. With one of three members down and one diverged,
a diverged leader still answered wrongly for 5.3 s after the start, until the first comparison. A correct leader beside a diverged follower also refused every read from then on, and the same check refuses safety cuts.
That would bound the wrong answers to a minute. But any defect that gave each member another checksum would then stop the whole fleet instead of raising an alert, and could recur after each override.
A complete version must also end the open sessions, and keep the disputed leader from sending its snapshot to the returning member whose checksum decides.

**Why no complete fix exists.** With one of three members down, the other two look the same whichever of them has diverged, so they can only both serve or both stop.
With all three up, a member's memory can change after any comparison, so only a client that compares several members' answers is safe. To compare states before each answer would not close that window,
and one checksum of 600,000 chargers takes 54 ms on an idle machine and 160 ms on a busy one, which allows under 20 answers a second. We built neither.

**Tests.** `TestStatesAreComparedSoonAfterAnElection`. `TestDivergedLeaderGivesNoWrongAnswer` and `TestCorruptSnapshotsOfAMajorityLoseNoWrite` are expected to fail.

**Cost.** One more checksum in each term.
