# Figures of the first release

Measured at commit `dbfa5ac` on otherwise idle 32-core AMD EPYC virtual machines that also ran the load, with
three stores, fsync and TLS. Each latency is a p99. Each figure is the worst of three runs on new seeds, which alternated
with [`baseline`](baseline.md), commit `dc825b3`. [Workloads](../docs/workloads.md) defines the loads, and
`scripts/benchmark.sh` runs the whole table.

```sh
ampgrant bench --workload NAME --network PROFILE --duration D --seed N --json
```

| Workload, duration | Figure | Target | Measured | Ratio of medians to `baseline` |
|---|---|---|---|---|
| `peak`, 60 s | Convergence | 15 ms | 13.8 ms | 0.88 |
| | Safety cut | 10 ms | 8.3 ms | 0.79 |
| | Hottest depot | 25 ms | 12.9 ms | 0.75 |
| | Server CPU | 5 cores | 4.7 cores | 0.35 |
| | Memory per charger | 40 KiB | 34.3 KiB | 0.59 |
| `peak`, `cellular`, 60 s\* | Convergence, safety cut, hottest depot | 350, 200, 450 ms | 333, 179, 235 ms | 1.04, 1.10, 1.06 |
| `peak`, `lossy`, 60 s\* | The same | 500, 350, 600 ms | 353, 171, 232 ms | 1.09, 0.88, 1.07 |
| `peak --rate 50000`, 10 s | Convergence | 100 ms | **144 ms, missed**; the others 45 and 89 | 0.01 |
| `flip`, 46 s | Convergence | 250 ms | **293 ms, missed**; the others 243 and 243 | 0.37 |
| | Safety cut | 50 ms | 30 ms | 0.17 |
| `flip`, `cellular`, 31 s | Convergence, safety cut | 600, 300 ms | 542, 192 ms | 0.49, 0.56 |
| `hub`, 10 s | Plug to limit | 25 ms | 10.7 ms | 1.00 |
| `hub`, `cellular`, 60 s\* | Plug to limit | 500 ms | 436 ms | 1.03 |
| `storm`, 12 s | Recovery | 2,000 ms | 1,978 ms | 0.48 |
| `storm`, `cellular`, 12 s | Recovery | 3,000 ms | 2,502 ms | 0.51 |
| `failover`, 42 s | Convergence | 800 ms | 340 ms | 0.94 |
| `failover`, `cellular`, 42 s\* | Convergence | 1,000 ms | 472 ms | 0.95 |

\* These three runs did not alternate with `baseline`. The ratio is that of one further pair of runs.

None of these runs of `dbfa5ac` had a violation, a failed write or an expired lease. Each commit ran with its own simulator, which accounts for
part of the gain in `flip`. The host withheld more CPU from `baseline`'s runs. On a quiet host, `baseline` is the faster at `peak`, because the
product [trades latency for CPU](wakeups.md).

The margins are small, and depend on the host:

- `flip` and 50,000 changes/s need nearly all 32 cores, so CPU steal decides them. Six further runs of [`flip`](flip.md#result-1) took 198 to 253 ms,
  and three with much steal 443 to 719 ms. Four further runs at 50,000 changes/s, with almost no steal, took 34 to 45 ms.
- The first seconds of `peak` are its heaviest. On `cellular`, the network alone gives a 10 s run a [safety cut of about 190 ms](cellular.md).
- In a [30-minute run](soak.md) at `2a1d87d`, memory settled at 37.8 KiB per charger. The roles' highest samples add up to 41.0.

![Latency over time in one further run each of flip and storm](latency.svg)

`go run ./benchmarks/plot` draws this from the output of `bench --series 100ms --json`. These two further runs took
242 ms and 1,417 ms.

## Past saturation

In one run of `peak --rate 150000 --apis 1`, 38,000 changes/s were saved, safety cuts took 192 ms, and no lease expired.
Routine writes got 429 or queued in the generator for up to 10 s, so that run fails P4.

On an api node with two cores and a burst of 7,000 TLS connections, safety writes took up to 1 s. One that needs a new connection from the
[address of the burst](rest-api.md#two-cores-and-7000-tls-connections) took up to 3.2 s, so keep safety clients' connections open.

## Against etcd

In the same rounds, [the comparison](../benchmarks/etcd) delivered the same rules and targets to a watch in 5.1, 6.7 and 8.9 ms
at p99, with batched transactions and the better of two thread counts. ampgrant's whole path, to limits in force, takes 1.5 to 2.7 times that.
**The aim of half is missed.** It is less than one write takes at 100 changes/s, which is 5.1 to 5.4 ms before any grant.

## Separate machines

`peak` on 8-core virtual machines, with transparent huge pages, Go's default collector settings and a clock error of 3.1 to 4.5 ms. Links to chargers and
REST requests used loopback. [The journal](scale-out.md) has the setup and the bottlenecks.

| Chargers, changes/s | Machines | Runs | Convergence (target 100 ms) | Server CPU per grant | Memory per charger |
|---|---|---|---|---|---|
| 60,000, 5,000 | 6 | Two of 60 s | 37 ms | 241 µs | 35.5 KiB |
| 180,000, 15,000 | 10 | One of 60 s | 51 ms | 203 µs | 32.9 KiB |
| 600,000, 50,000 | 24 | Three of 60 s | **244 ms, missed**; the others 75 and 195 | 184 µs | 37.7 KiB |
| The same, with another machine for one store | 24 | Two of 60 s, one of 120 s | **112 ms, missed**; the others 81 and 105 | 201 µs | 38.2 KiB |

Every depot was verified, with no violation or failed write. In both misses of the third row, the same machine led the store and lost 0.9 to 1.7 cores to steal.
It was replaced after those results. In the last row, one controller had most of the hot depots, and 11 to 327 leases expired before
the load, while 40,000 chargers connected to the slowest machine. The stores' memory was still growing at 120 s.

In a further run at that size, the loss of a controller's machine and of the leader's raised one second's p99 to 1,079 and 814 ms.

## Queries

The slowest of ten requests at 60,000 chargers under `peak`, at `6511336`: `status` 38 ms, `status DEPOT` 55 ms, `explain` 37 ms,
and the dashboard's requests 39 ms. `topology apply` of the whole fleet takes 1.9 s. An open dashboard has no
visible effect on convergence.
