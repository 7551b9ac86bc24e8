# Confirming a restore

A backup was taken, a circuit derated from 400 to 200 A, and the backup restored. The circuit carried 400 A within 6 s, and
a revoked token worked again. The documented remedy, to keep the gateways stopped until the topology was reapplied,
depended on somebody reading it, and dropped every vehicle to its fallback.

The restored state cannot know what it lacks, but the chargers' present limits were granted under the newest rules. So it
is safe to keep or lower them, and nothing else. The restore marks the state as unconfirmed, each assignment carries the
mark, and the confirmation starts new epochs without it.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who confirms? | Only a token that the restore creates | Any admin token: it may be the leaked one. |
| What may recovered tokens do? | Read, and add or lower safety caps | Nothing: a fire panel could not cut during the recovery. |
| Tokens created meanwhile? | Full rights, but they cannot confirm | Restricted too: rotating a client's token would have to wait. |
| An override from a complete log? | Also unconfirmed | Completeness assumes that no disk was rolled back. |

Reapplying the topology repeats lost edits. A charger that such an edit adds, or whose `max_amps` or fallback it raises,
may hold that much already, so while the state is unconfirmed its ceilings start there instead of at 0 A. A charger that was
both added and removed after the backup is in neither file, and is not counted.

Membership changes do not pass through the state machine, so the api node applies the same restriction from its directory.
