# What bounds the queues of facts

## The problem

Audit entries and cap records wait in the control state for the record store. Each queue dropped its overflow in the entry that caused it. That had two opposite faults:

- The bounds, 4 to 64 MiB, were smaller than the output of one batch, which is up to 250 MiB. So a healthy cluster lost records.
- Their sum, 480 MiB, was larger than the reserve for snapshots. So with full disks the stores exited.

The state machine cannot tell these situations apart, because it knows neither the record store's health nor the disks.

## Options

| Option | Result |
|---|---|
| Refuse or split large batches | Not built. The limit of 100,000 operations is public, and a safety batch must not be refused. |
| Drop only facts that are older than some seconds, by the entries' dates | Not built. After a power loss or a step of the clock, the first entry would drop what a healthy record store was about to take. It also makes full disks worse. |
| Reserve disk space for all queues | Not built. Two snapshots exist at a time, so each store would allocate 1 GiB that is nearly never used, and reach the record store's thresholds that much sooner. |
| The leader decides, and an entry names the dropped facts | Chosen. `facts.Supervisor` has the decision, and snapshots keep their form. |

While the record store makes progress, a backlog closes the routine lanes: those of batches at any excess, and the others from 256 MiB, so that one large batch delays no single write.
The measure is what the record store lacks, not what the state has confirmed, which is up to 2 s later.
An entry still drops facts at an excess of 1 GiB, which bounds the memory under a flood of safety writes.

Ended rules are deleted 1,000 in an entry, so a million that end at once make over 1 GiB of facts within seconds. My first version paused that while a queue was overfull.
But a restore replays the log without its confirmations, and so has other queue sizes. It would have deleted other rules at other revisions. The leader now marks each entry with `defers_expiry` instead.

## Costs

- When the record store fails during a backlog, or the control leader changes during its outage, batches get 429 for up to 15 s.
- With full disks a queue grows only to a sixteenth of its size, and the reserve is 64 MiB larger.
