# A controller's CPU and memory for each charger

## The problem

At `peak`, controllers used 1.65 cores and 12.4 KiB a charger on an EPYC. The targets for all servers leave them about 0.8 cores and 7 KiB. With 150,000 chargers each,
a controller's session receiver was 52% busy, and sending to 54 gateways took 0.47 of its 2.5 cores.

`perf` at scale 0.5 on a Xeon showed no hot function:

| Work | Share of 0.51 cores |
|---|---|
| Sending; receiving; the scheduler and its monitor | 11; 8; 14% |
| Grants; statuses | 13; 12% |
| Allocation; applying rules | 8; 6% |
| Events and energy | 5% |
| Allocating memory, within the other rows; collection | 5; 4% |

A third is the price of small messages. Most of the rest is cache misses: a charger's state has about 40 lines in ten objects, and is cold at each use.

## Steps in rounds

Each receiver stepped the depots of its message and flushed every relay. Without spare time it left them to the timers, unless a depot had had a safety rule within a second. At `peak` the busy ones always have.

Now a depot is urgent only while a safety cap is pending, and its receiver steps it at once. All other steps form rounds, with one flush. A round starts at once unless one of two things holds it back, for at most 4 ms:

- **The CPU is scarce,** by the [shared signal](adaptive-batching.md).
- **Messages exceed 10,000 a second.** A controller on a machine of its own has spare cores while the gateways' machines have none, and each message wakes a gateway.

A receiver runs a round itself while it is under 25% busy. Workers take the rest, and one more joins after each 250 µs. No worker waits for a depot that another is stepping.

## Each change

| Change | Gain by itself |
|---|---|
| Rounds that wait for a scarce CPU | `peak --server-cpus 4 --duration 12s` on an EPYC, three pairs with `vcpu_wait_s` of 2 to 12: 0.79 to 0.83 cores and a p99 of 69 to 117 ms without, 0.76 to 0.79 and 60 to 64 ms with |
| Rounds that wait for the messages' rate | Not measured alone. With all changes of every role, a controller of 150,000 chargers went from 2.5 to 1.95 cores, and from 1.45 to 1.0 GiB |
| Writes are spaced by half of a confirmation's round trip, up to 8 ms | With 600,000 chargers, the controllers' 4,300 requests a second were 37% of the log's entries, and the applier was saturated. At 8 ms they would be about 500, which is not measured. Three pairs at scale 0.4 on two cores of a very busy machine show nothing: p99 44 to 103 ms without, and 91 to 171 with |
| Prefetching the state of up to eight chargers before their statuses or grants | `BenchmarkSecondOfPeak`, three pairs: 0.402 to 0.417 cores, then 0.385 to 0.388 |
| Events judge caps on the live ledger instead of a snapshot, and keep chargers' states by index instead of in maps | The collector's share of the profile fell from 4.9 to 1.7%, and its memory from 240 to about 70 bytes a charger. All allocations fell from 25 to 13 MB/s at scale 0.5 |
| Reports are spread over their 2 s, and the periodic ones over their minute | Not measured alone. Before, the record stores took up to 3 cores for 0.3 s whenever 45,000 connectors were reported together |
| The records of ceiling writes are reused | They were about 40% of the remaining allocations |
| Streams are compressed from 10 ms, or from 2 ms with loss, instead of always from 2 ms | None measured. We guessed that the tunnel of the 16 machines triggered it, and its profiles then showed no compression |

## What did not help, or was not built

- **Rounds in a saturated or a small system.** On two cores that could not hold the load, the controllers used 0.42 cores with and without them, since queues had already made the batches.
  At scale 0.4 on two cores they saved nothing either, and cost 1 to 3 ms: the stores and gateways batch first.
- **Pacing the last reports of ended epochs.** It would spare the record store a burst when a frozen controller resumes. But the successor's first report then overtakes them, and readings without a session id are dropped.
- **Skipping allocations that cannot move a target.** Two thirds of the changes move none. Proving that beforehand needs a case for each of plans, horizons, totals and offline limits, for at most 4%.
- **Confirmations applied lazily.** They are 1% of the profile.
- **Fewer ceiling writes or statuses, and a coarser fill.** Earlier prototypes saved no measurable CPU with any of them, and each changes what users or successors see.
- **Smaller structures.** The live heap is 4.4 KB a charger: 1.0 for delivery, 0.65 for the authority, 0.5 for the ledger, 0.4 for the layout, 0.3 for the latest grant and 0.3 for energy. No field is over 3% of it.
  The resident memory was twice that because of the collector's headroom, plus 45 MB for each process, mostly the binary's pages.

## What stands in the way

With `peak --server-cpus 4`, the controllers use 0.76 to 0.79 cores, of which 0.19 are in the kernel, and 10.4 to 10.8 KiB a charger. The aims were 0.8 and 7, and the roofline is 0.16 cores on that machine.

- **CPU.** No function has over 3% of the profile. A change still causes 6 grants and 7 statuses, each of which runs every check on cold state. Fewer of them need a coarser fill.
- **Memory.** A scarce CPU keeps the collector's full headroom, so the heap is twice its 4.4 KB. Reaching 7 KiB needs a live heap of 2.4 KB: the delivery machines and the authority would have to drop the fields for steps, meters and OCPP that most chargers never use.
