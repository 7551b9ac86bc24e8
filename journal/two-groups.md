# Two Raft groups on the same members

## The problem

Each group chose its leader alone, although each leader reads its own replica of the other group. That replica may be stopped, behind or cut off from its leader.
Six bugs followed. Three took the missing replica for an empty one: the archive, the audit export and a removal. Three made calls fail for good, with a majority in both groups.
No simulation runs the code that joins the groups.

**The rule now:** a member leads, answers or counts only with what it is known to have.

## Answers

| Reader | What shows that the replica is current |
|---|---|
| The audit trail and the cap history | The replica has what the state has confirmed. If the range has dropped facts that the replica lacks, a quorum round must show that they were never stored. |
| The archive | A quorum round for each read. Without it the batch has `lacks_records`. |
| A backup | A quorum round, now before the position is taken |

| Rejected | Why |
|---|---|
| `is_truncated` for a missing replica | The archiver would read again at once, without end. |
| An error from `ReadLog` | An outage of the record store would stop the archive of the rules too. |
| A quorum round for every query | The export of the newest entries must go on while the record store is down. |

A follower that has just become the control leader may be behind the archive's cursor. That used to read as a gap, and cost a base. It now returns the cursor.

## Leaders

| Option | Result |
|---|---|
| Read from the record leader over the network | Not built. The history's queries scan a snapshot beside a view of the state, so each would need a remote iterator. A cut link between the two leaders would still block them. |
| One leader for both groups | Not built. Every election of the record group would move the control leader, and one machine would have both loads. |
| Report it as a full disk | That refuses routine writes in the control group. It is right for a low disk in the record group, which uses it. |
| A flag in the peer status, and a handover after 8 election timeouts | Chosen. |

The delay outlasts an election in the other group, in which all members lose that leader and regain it at slightly different times. If no member has both replicas, nothing moves.
The successor must be as good for the group's own clients, so the records never cost a cut its speed. If none is, the calls keep failing, and after 15 s the [queues](fact-queues.md) treat the record store as down.

## Members

The record group follows the control group's removals before its additions. It removes a silent member without waiting for a new member's copy, which can take minutes.
A power loss in that time used to make the group wait for a machine that was gone.

## The check

`TestEveryCallSucceedsWithOneDegradedMember` runs three stores in one process. It gives each of four faults (a low disk, a stopped replica, a cut link, a stopped process) to each of five roles:
the leader of both groups and its follower, and with two leaders, each of them and the third member. Every call must succeed, and every answer on the way must be complete.
Before the fixes it failed for all four faults. For three of them it showed a batch of the log that claimed to be complete and lacked an acknowledged message, even without a stopped replica: a follower is always a moment behind.
