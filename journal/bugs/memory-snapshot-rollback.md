# A store that resumes from a snapshot of its memory can lose writes

This is an assumption of P2, listed by a model's review of the earlier journal. It stays open because no fix keeps the other promises.
`TestMemberThatResumesFromAMemorySnapshotLosesNoWrite` shows the loss in the simulation, and is expected to fail.

**How it would show.** A and B acknowledge a write that C lacks. B's machine is rolled back, with its memory and disk, to a moment before that write, and A fails. B and C elect a leader without the write.

**Why no protocol can notice.** Take a second history in which B was merely paused at that moment, nothing was written, and A failed. B and C have the same memory, disks and messages in both.
In the second, two members are intact and must go on. Whatever they do there, they do in the first too.

| Option | Why not |
|---|---|
| Acknowledge a write only once all three have it, or elect only with all three | One dead store stops all writes, which breaks P7. |
| Five members with quorums of four | It survives one rollback or one failure, where five members promise two failures, and does nothing for three. |
| Give up the vote when the wall clock jumps | The guest's clocks are part of the snapshot. A correction may come after the election, which takes 250 ms, or never. |
| Read the hypervisor's generation id or a hardware counter | That is state outside the snapshot, so it could work, but only on platforms that have one. We had no virtual machines to try it on. |

We built none of these. If the leader survives, it does notice, and the member stops and rejoins (`ErrMarkDisproved`).
