# Refusing writes that wait in their clients

## The problem

`peak --rate 50000 --server-cpus 9` took 2 to 11 s, up to 300,000 writes failed, and none got 429. The generator has connections for 100 ms of writes. Once a write takes longer, all are busy,
and the rest waits in the generator. The api node sees a constant number of writes of about 0.1 s each, below every limit that it had.

`peak --scale 0.2 --rate 14000 --server-cpus 2` shows the same on four shared EPYC cores. The figures here are single runs of 15 s there.

## Signals

| Signal | Verdict |
|---|---|
| A fixed latency, as in CoDel | Not built. It must be under the 100 ms of this client, and distant stores need 150 ms without any load |
| The generator sends its scheduled time | Not built. Other clients would not, and it changes the workload |
| The time from a response to the next request that the loop reads | **Wrong.** Most connections looked idle, since their requests lay unread in the node's own sockets for 50 to 150 ms. The p99 stayed at 3.2 s |
| **The same, less the unread time from `TCP_INFO`,** for one write in eight | Chosen. The clients have no connection to spare if those wait four times as long for the node as for them |

That alone also describes an import with a fixed number of threads. So at least 128 writes must be in flight, and their latency must exceed twice its recent minimum by 30 ms.

The node then estimates the clients' queue in two ways, and takes the larger. One is the arrivals that are missing from the usual rate, less what drains within 2 s; that tells a stall from an overload.
The other is half of the time for which no backlog has shrunk, since a higher rate of the clients is invisible. At 0.4 s the node halves the writes in flight, so that the other connections carry refusals.
The limit grows by a fifth in each 100 ms in which connections are idle, and doubles if no write has queued.

## What each step gained

| Build | Convergence p99 | Cuts | Saved | 429 for operators; utilities |
|---|---|---|---|---|
| Before | 4,475 ms, and rising | 233 ms | 210,000 | 0; 0 |
| With the limit; the loop itself sends each refusal | 2,546 ms | 60 ms | 85,000 | 137,000; 8,400 |
| Refusals skip the decoding, and another goroutine sends them | 838 ms | 67 ms | 70,000 | 149,000; 15,600 |
| The limit regrows by a factor, not over a fixed 5 s | 848 ms | 93 ms | 102,000 | 131,000; 2,600 |
| Waits are summed, not counted; utilities only once operators are at the floor | **376 ms** | 79 ms | 120,000 | 109,000; 0 |

The second row surprised us. The bottleneck was the api's event loop, which gets one thread's share of saturated cores, and a refusal cost it as much as a write: 33 µs, of which 11 for the response and 7 for the body.

The table was measured with a factor of two for the connections, and without the doubling. At 11,000 changes/s, about the capacity, the p99 is 243 ms and 16% are refused.

## At the size at which it failed

`peak --rate 50000 --server-cpus 9 --duration 15s` on 32 EPYC cores, three alternating runs on new seeds. `vcpu_wait_s` was 27 to 406 before and 17 to 140 after, for this run and one of `overload` together.

| | Convergence: median; p99 | Cuts | Saved of 750,000 | 429 for operators; utilities, with the warm-up | Other failures |
|---|---|---|---|---|---|
| Before | 4,650 to 8,751; 5,729 to 10,590 ms | 371 to 644 ms | 527,000 to 751,000 | None | 0 to 223,000 |
| After | 153 to 187; 490 to 778 ms | 184 to 214 ms | 344,000 to 479,000 | 343,000 to 477,000; 3,200 to 36,000 | None |

The api nodes then took 2.3 to 2.6 of the nine cores instead of 1.5 to 1.9. Since that run, utilities are refused only if their writes wait longer for the store than for the node, which is not measured at this size.
`overload` had no refused single write in either build. Its cuts took 12 to 41 ms before the kill, and 14 to 74 ms through it.

## With 600,000 chargers

In a run without faults, on machines with up to 50% steal, 1% of the writes got 429 and the p99 was 598 ms. The run before, on other machines, had 5.5 s and no 429.

The limit failed while the store throttled operators for a lagging controller: their writes waited 4 s in the generators, and few got 429. The node went by the latency of the saved writes, which were the utilities' and fast,
so it doubled each limit away at once. The model in `TestOperatorsAreRefusedWhileTheStoreHoldsOnlyTheirWrites` shows the same 4.6 s. Now the mean age of the writes in flight counts too.
The first writes that the store holds still occupy their connections for its 2 s.

## Costs and what remains

- An overloaded cluster whose api nodes share its cores saves about a third fewer writes than one that queues them, since refusals take those cores.
- At 8,000 changes/s the servers use 95% of their two cores. The cold first second then got 7 to 4,650 refusals in four runs, where the slowest change had taken 978 ms without them. Nothing was refused later.
- A node that cannot even refuse as fast as writes arrive still makes them wait. Nor does a refusal help a client that lacks CPU itself.
- One exhausted pool among many idle connections shows only once the latency exceeds 0.4 s. The same holds for HTTP/2.
