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
| Rounds | ROUNDS |
| Prefetching the state of up to eight chargers before their statuses or grants | `BenchmarkSecondOfPeak`, three pairs: 0.402 to 0.417 cores, then 0.385 to 0.388 |
| Events judge caps on the live ledger instead of a snapshot, and keep chargers' states by index instead of in maps | The collector's share of the profile fell from 4.9 to 1.7%, and its memory from 240 to about 70 bytes a charger. All allocations fell from 25 to 13 MB/s at scale 0.5 |
| Reports are spread over their 2 s, and the periodic ones over their minute | Not measured alone. Before, the record stores took up to 3 cores for 0.3 s whenever 45,000 connectors were reported together |
| The records of ceiling writes are reused | They were about 40% of the remaining allocations |
| Streams are compressed from 10 ms, or from 2 ms with loss, instead of always from 2 ms | None measured. We guessed that the tunnel of the 16 machines triggered it, and its profiles then showed no compression |

## What did not help, or was not built

- **Rounds in a saturated system.** On two cores that could not hold the load, the controllers used 0.42 cores with and without them. Queues had already made the batches.
- **Skipping allocations that cannot move a target.** Two thirds of the changes move none. Proving that beforehand needs a case for each of plans, horizons, totals and offline limits, for at most 4%.
- **Confirmations applied lazily.** They are 1% of the profile.
- **Fewer ceiling writes or statuses, and a coarser fill.** Earlier prototypes saved no measurable CPU with any of them, and each changes what users or successors see.
- **Smaller structures.** The live heap is 4.4 KB a charger: 1.0 for delivery, 0.65 for the authority, 0.5 for the ledger, 0.4 for the layout, 0.3 for the latest grant and 0.3 for energy. No field is over 3% of it.
  The resident memory was twice that because of the collector's headroom, plus 45 MB for each process, mostly the binary's pages.
