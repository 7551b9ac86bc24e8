# Reading a history of 400 depots

## The problem

One fleet cap makes two intervals in each depot: some milliseconds of `exceeded`, then `enforced`. The dashboard showed the latest
500 of those 800, and a real excess, which starts with the cap, was among the oldest. With 450 curtailments, a few exports at once
crashed an api node: each request held the records, the timeline, the converted intervals, all CSV rows and the encoded response.

## What to show first

| Option | Verdict |
|---|---|
| Hide excesses under 1 s | The proof would be incomplete, and OCPP chargers need 15 s for every cap anyway. |
| List the longest intervals | The timeline splits an excess whenever its amount changes, so ten minutes behind a meter are 30 rows of 20 s, and rank below one of 26 s. |
| **Join adjacent parts, then rank** | Chosen. The parts of a total are joined across depots, or its 400 copies fill the list. |

A joined excess shows its highest amount, which is usually that of its first milliseconds, so its sentence adds the amount of its longest
part. Durations are unions of time and not sums: 400 depots that are each exceeded for 27 ms would otherwise read as 11 s. The api
writes the summary's sentences, so the CLI and the dashboard cannot disagree.

## Memory

| Option | Verdict |
|---|---|
| The store pages by time | An interval that crosses a page's end comes early in the order, and its end is known only pages later. Rejected on paper. |
| The store pages by depot | Every page scans the logs again, and the order by start is lost. Rejected on paper. |
| Four slots that are held until the response is written, one for each token | Built, and replaced before it was committed: four slow clients blocked every history, and the node's memory budget does the same by size. |
| **Keep the timeline compact, and convert while writing** | Chosen. An interval is 80 bytes and points to its records. |

The store now keeps its answer encoded. A timeline's size is known only once it is built, so two are built at a time, and each is then
charged to the budget.

Peak resident memory on one shared machine, one run each, with 450 curtailments of 400 depots in the store. The last two rows
are of the same processes.

| Requests of two viewer tokens | Build | api node | Store leader | Result |
|---|---|---|---|---|
| 8 exports at once, of 192,000 intervals | fbd6c88 | 2,191 MiB | 262 MiB, from 149 | All answered in 12.5 s |
| The same, after a restart | New | 600 MiB | 150 MiB, from 116 | All answered in 9.9 s |
| 32 exports at once, of 360,000 intervals | New | 1,011 MiB | 179 MiB | 8 answered, 24 got 429. fbd6c88 refuses this period. |

In a repeat of the last row, the api node reached 820 MiB, and the slowest of 50 safety changes meanwhile was enforced after 129 ms.

The cost that remains is that every page builds the whole timeline, since the summary needs it: 1.6 s for 360,000 intervals.

## Watts

The store has only amperes for an excess, and dividing `max_watts` by the cap's rounded amperes gives a voltage that is off by up to
one ampere's share. The depot's present voltage may not be that of the excess. So the owner records the voltage with the excess.
