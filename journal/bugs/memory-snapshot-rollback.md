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

## The remaining window

A store now [notices a gap in time](../state-proof.md#a-resume-from-a-memory-snapshot) above a threshold T, and rejoins. The argument above leaves one way out: the leader could delay its answer until a rollback would be noticed.
We worked that through, and did not build it.

Let C be down, and let the leader answer a write within L of B's acknowledgement. If L < T, roll B back by a time between the two, fail A, and start C. B and C see a pause below T, and
cannot tell this from a run without the write, in which two intact members must resume. So any protocol needs L ≥ T whenever one member is down or behind.

| Choice | What it breaks |
|---|---|
| Raise L to the present T | With one store down, each write and each stored ceiling takes 10 s, or 1 s for only the first kind of gap. That breaks P7. |
| Lower T to what P7 leaves for L | A failover takes half of P7's second, so T is under 0.5 s. A member that stalls for longer must then vote for nobody until all have returned. With one store down, one such stall of a leader ends all leases, and busy machines have them. |
| Lower T, but let the stalled member vote for its last leader only | If the stalled member is that leader, it may have lost a write that only it and the stopped member had. So it must wait, as in the row above. |

So without state outside the snapshot, a bounded loss after three coinciding faults can only be exchanged for an outage after one failure and a stall. `TestMemberThatResumesAtOnceFromAMemorySnapshotLosesNoWrite` stays an expected failure.
