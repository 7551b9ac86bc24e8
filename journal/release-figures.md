# The figures of the release with format version 5

The manual's figures came from many commits, and some from single runs. These runs replace them. Each is `ampgrant bench --duration 30s --json` (`outage`: 60 s), in the order old, new, old, new,
and each section had a fresh 32-core AMD EPYC virtual machine. No run was dropped or repeated.

Latencies are in ms. *Roles* are the cores of store; gateway; controller; api, and *load* those of the simulators; the generator. *KiB* is the servers' memory for each charger.
*Steal* is the time for which the host delayed the 32 processors during a run, in seconds, from `/proc/stat`, setup and verification included. The host's own count agreed within 2 s in each round.
Unless stated, a run exited with 0, and had no violation, failed write or expired lease.

## `peak`

| Flags | Seed | Commit | Convergence p50; p99 | Cut p99 | Plug p99 | Cores | Roles | Load | KiB | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| | 410101 | 935a1abd | 6.9; 13.2 | 8.3 | 7.7 | 7.87 | 2.22; 2.59; 1.57; 1.49 | 2.35; 1.05 | 52.4 | 42 |
| | 410101 | 03a9cf4c | 6.6; 13.6 | 9.1 | 9.5 | 6.57 | 2.45; 2.03; 1.38; 0.71 | 1.76; 1.04 | 37.0 | 15 |
| | 410102 | 935a1abd | 5.9; 10.7 | 6.2 | 6.6 | 6.81 | 1.89; 2.22; 1.37; 1.33 | 2.06; 0.92 | 51.3 | 2 |
| | 410102 | 03a9cf4c | 5.6; 12.2 | 8.3 | 8.5 | 5.64 | 2.14; 1.71; 1.17; 0.63 | 1.53; 0.93 | 37.0 | 1 |
| | 410103 | 935a1abd | 5.9; 10.8 | 7.2 | 7.2 | 6.75 | 1.88; 2.21; 1.33; 1.33 | 2.03; 0.92 | 51.5 | 0 |
| | 410103 | 03a9cf4c | 5.7; 11.1 | 7.6 | 7.1 | 5.72 | 2.18; 1.74; 1.17; 0.63 | 1.55; 0.93 | 36.8 | 5 |
| `--protocol ocpp1.6` | 410111 | 935a1abd | 11.2; 34.2 | 24.2 | 21.3 | 12.13 | 2.19; 6.52; 1.98; 1.43 | 4.50; 1.02 | 116.4 | 243 |
| | 410111 | 03a9cf4c | 7.4; 16.1 | 10.2 | 11.8 | 8.45 | 2.39; 3.50; 1.88; 0.68 | 3.73; 1.01 | 59.4 | 24 |
| | 410112 | 935a1abd | 6.5; 14.3 | 9.0 | 8.2 | 11.22 | 1.99; 6.17; 1.67; 1.39 | 3.91; 0.99 | 113.1 | 4 |
| | 410112 | 03a9cf4c | 6.9; 14.8 | 8.8 | 13.0 | 7.97 | 2.28; 3.28; 1.76; 0.65 | 3.55; 0.97 | 59.6 | 11 |
| | 410113 | 935a1abd | 7.0; 16.0 | 9.6 | 9.1 | 12.14 | 2.10; 6.74; 1.85; 1.45 | 4.38; 1.02 | 112.6 | 27 |
| | 410113 | 03a9cf4c | 6.7; 14.4 | 9.3 | 12.0 | 7.77 | 2.21; 3.21; 1.71; 0.63 | 3.60; 0.94 | 60.0 | 3 |
| `--server-cpus 4` | 410121 | 03a9cf4c | 17.2; 49.7 | 27.1 | 35.0 | 3.30 | 1.00; 1.18; 0.78; 0.34 | 1.63; 0.83 | 42.5 | 0 |
| | 410122 | 03a9cf4c | 17.0; 47.7 | 29.3 | 49.7 | 3.37 | 1.01; 1.22; 0.80; 0.34 | 1.64; 0.81 | 42.3 | 0 |
| | 410123 | 03a9cf4c | 14.8; 32.7 | 15.1 | 24.7 | 3.14 | 0.98; 1.10; 0.73; 0.32 | 1.41; 0.75 | 42.6 | 0 |
| `--protocol ocpp1.6 --server-cpus 6` | 410131 | 03a9cf4c | 16.9; 47.8 | 26.8 | 46.1 | 4.82 | 1.11; 2.09; 1.27; 0.35 | 3.52; 0.83 | 66.5 | 1 |
| | 410132 | 03a9cf4c | 18.4; 151.4 | 34.8 | 208.8 | 4.97 | 1.09; 2.20; 1.33; 0.36 | 3.75; 0.84 | 66.6 | 2 |
| | 410133 | 03a9cf4c | 17.5; 58.4 | 30.1 | 45.2 | 4.91 | 1.11; 2.15; 1.30; 0.35 | 3.67; 0.84 | 66.7 | 1 |

935a1abd has no `--server-cpus`, and was not run pinned.

## `outage` and `storm`

In `outage`, the two p99 are those of the worst second of any fault.

| Workload | Seed | Commit | Convergence p50; p99 | Cut p99 | Recovery | Cores | Roles | Load | KiB | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| `outage` | 410201 | 935a1abd | 11.8; 559 | 489 | | 8.53 | 2.18; 3.14; 1.60; 1.61 | 3.05; 1.65 | 63.9 | 59 |
| | 410201 | a44ba19c | 6.9; 445 | 272 | | 7.13 | 2.58; 2.38; 1.39; 0.78 | 2.23; 1.40 | 46.3 | 5 |
| | 410202 | 935a1abd | 9.8; 476 | 393 | | 8.87 | 2.24; 3.27; 1.69; 1.68 | 3.15; 1.69 | 63.8 | 112 |
| | 410202 | a44ba19c | 8.3; 422 | 341 | | 7.69 | 2.77; 2.56; 1.50; 0.86 | 2.39; 1.49 | 48.5 | 21 |
| | 410203 | 935a1abd | 7.4; 542 | 416 | | 8.50 | 2.17; 3.12; 1.58; 1.63 | 3.03; 1.64 | 63.2 | 8 |
| | 410203 | a44ba19c | 6.7; 362 | 323 | | 7.04 | 2.57; 2.32; 1.36; 0.79 | 2.18; 1.39 | 46.9 | 3 |
| `storm` | 410211 | 935a1abd | 6.5; 332 | 16 | 1,153 | 8.25 | 2.03; 3.15; 1.66; 1.41 | 3.04; 0.99 | 52.8 | 9 |
| | 410211 | a44ba19c | 6.0; 48 | 11 | 611 | 6.79 | 2.36; 2.43; 1.37; 0.63 | 2.34; 0.94 | 41.1 | 1 |
| | 410212 | 935a1abd | 6.7; 329 | 123 | 1,144 | 8.44 | 2.10; 3.22; 1.67; 1.44 | 3.11; 1.01 | 52.1 | 18 |
| | 410212 | a44ba19c | 6.5; 53 | 17 | 694 | 7.31 | 2.55; 2.61; 1.47; 0.68 | 2.48; 1.02 | 41.4 | 2 |
| | 410213 | 935a1abd | 6.0; 314 | 34 | 1,097 | 7.91 | 1.92; 3.07; 1.58; 1.34 | 2.98; 0.94 | 52.6 | 1 |
| | 410213 | a44ba19c | 6.1; 68 | 31 | 654 | 6.93 | 2.38; 2.51; 1.40; 0.64 | 2.43; 0.95 | 41.7 | 1 |

The worst of the three runs for each fault, as convergence; cut:

| Fault | Commit | Gateway | Controller | Store leader | Api node |
|---|---|---|---|---|---|
| Paused | 935a1abd | 235; 48 | 559; 489 | 449; 401 | 283; 249 |
| | a44ba19c | 114; 27 | 445; 315 | 326; 341 | 266; 272 |
| Cut off | 935a1abd | 127; 29 | 490; 365 | | |
| | a44ba19c | 91; 39 | 386; 285 | | |
| Killed | 935a1abd | 173; 55 | 328; 313 | 151; 143 | 147; 143 |
| | a44ba19c | 157; 37 | 263; 121 | 129; 100 | 125; 100 |

Six runs of `bench night` on this machine gave no figure: their timeout of 20 s was too short.

## `flip`, `abuse` and larger loads

Time allowed only one run of 935a1abd here, and only in `flip` and `abuse`, so those comparisons are weak. *Waiting* is the mean number of threads that were ready and had no CPU.
*Stages* are send; decide; release; deliver of the slowest 1%. Utilization was at least 97%.

| Workload | Seed | Commit | Convergence p50; p99 | Cut p99 | Stages | Cores | Roles | Load | Waiting | KiB | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `flip` | 410301 | 935a1abd | 210; 409 | 49 | | 3.81 | 1.14; 1.63; 0.81; 0.23 | 1.34; 0.09 | | 50.8 | 30 |
| | 410301 | a44ba19c | 166; 327 | 33 | 3; 306; 17; 6 | 3.28 | 1.26; 1.19; 0.69; 0.15 | 1.03; 0.10 | 3 | 38.6 | 2 |
| | 410302 | a44ba19c | 167; 307 | 38 | 2; 261; 35; 15 | 3.33 | 1.27; 1.20; 0.72; 0.14 | 1.02; 0.09 | 3 | 38.7 | 2 |
| | 410303 | a44ba19c | 161; 311 | 27 | 2; 289; 18; 9 | 3.22 | 1.24; 1.17; 0.67; 0.14 | 0.97; 0.09 | 3 | 39.3 | 0 |
| `abuse` | 410311 | 935a1abd | 7.9; 144 | 109 | | 11.95 | 2.47; 2.36; 4.06; 3.06 | 2.16; 1.06 | | 84.8 | 20 |
| | 410311 | a44ba19c | 8.9; 82 | 60 | 1; 83; 25; 3 | 12.66 | 3.06; 2.03; 4.43; 3.14 | 1.95; 1.15 | 8 | 75.2 | 48 |
| | 410312 | a44ba19c | 7.9; 85 | 71 | 1; 91; 17; 2 | 12.41 | 2.99; 2.00; 4.33; 3.09 | 1.90; 1.14 | 8 | 75.2 | 17 |
| | 410313 | a44ba19c | 7.7; 75 | 60 | 0; 84; 16; 2 | 12.28 | 2.97; 1.94; 4.25; 3.12 | 1.82; 1.13 | 8 | 76.5 | 14 |
| `peak --scale 4` | 410321 | a44ba19c | 25; 71 | 40 | 1; 55; 29; 5 | 14.51 | 3.13; 6.58; 3.38; 1.41 | 7.76; 1.89 | 35 | 38.6 | 70 |
| | 410322 | a44ba19c | 21; 41 | 21 | 2; 24; 16; 4 | 14.38 | 2.95; 6.53; 3.45; 1.45 | 7.81; 1.94 | 29 | 37.9 | 6 |
| | 410323 | a44ba19c | 31; 95 | 43 | 16; 73; 21; 5 | 14.30 | 2.92; 6.66; 3.44; 1.29 | 7.88; 1.90 | 39 | 38.0 | 57 |
| `peak --scale 5` | 410343 | a44ba19c | 148; 1,149 | 351 | 683; 325; 204; 8 | 15.71 | 3.51; 7.21; 3.47; 1.52 | 8.62; 1.80 | 67 | 38.5 | 19 |
| `peak --rate 50000 --server-cpus 9` | 410333 | a44ba19c | 3,849; 5,607 | 279 | 5,329; 233; 104; 10 | 8.59 | 2.44; 2.03; 1.95; 2.17 | 3.17; 2.92 | 36 | 68.9 | 1 |

**The last two runs exited with 1.** Each had one violation, the p99 of P4, and no failed write or expired lease.

Not run: `--scale 6`, `overload`, `restart`, `hub`, `schedule`, `--departures`, `--sites`, `--network lossy` and the baseline dc825b3.

## Single runs at f24cc10e

Each lasted 30 s, and had no violation, failed write or expired lease. The steal is that of a pair of rows.

| Workload | Seed | p99; cut, ms | Its own figure | Cores | KiB | Steal, s |
|---|---|---|---|---|---|---|
| `peak` | 490011 | 12.3; 8.3 | | 6.33 | 37 | 23 |
| `peak --departures` | 490012 | 12.4; 7.3 | | 6.50 | 41 | |
| `overload` | 490021 | 649; 106 | Cuts before the kill 129 ms, through it 106. Three runs at 7e128e5d had 40 and 94 | 7.84 | 145 | 169 |
| `restart` | 490022 | 318; 254 | Recovery 496 ms | 5.78 | 39 | |
| `peak --sites --network cellular --scale 0.1` | 490031 | 128; 110 | Plug to limit 30 ms. An earlier run on another machine had 7, and the difference is not traced | 4.07 | 577 | 0.4 |

## What stands in the way

No profile was taken in these runs, so a cause that is not a figure above is a guess.

- **`peak` has a slightly longer tail than 935a1abd.** The median is 0.2 to 0.3 ms lower on each seed, but the p99 is 0.3 to 1.5 ms higher, and the cut's 0.4 to 2.1 ms. Two of three runs miss each target, one of them on a quiet host.
  The stores are the only role that uses more CPU than before, by 10 to 16%, which makes them the first suspect.
- **Memory** fell by 28% for native chargers and by 47% for OCPP, and is still 5 and 6 KiB above the targets. [The earlier runs](density-figures.md) divide it by role.
- **Pinned servers** use 79 to 84% of their cores, so a burst has to wait for a core. The 151 ms with OCPP came without steal and beside an ordinary median, and was not traced.
- **`flip`** takes 307 to 327 ms on a quiet host, and 83 to 92% of its slowest changes pass before the owner's first grant. One run at 6f3f83c6 took 279 ms on another machine, so a regression of a tenth since then is not excluded.
- **`abuse`** also loses its time before the first grant, 83 to 91 ms. That fits the store applying each large batch or edit in one step.
- **300,000 chargers saturate the machine.** A quarter more load than at 240,000 gets only 9% more server CPU, and twice as many threads wait. Gateways and simulators take 15.8 of the 26.1 cores in use.
- **50,000 changes/s need more than nine of these cores.** The servers use 95% of them, and the backlog grows in the generator. The earlier failure had steal; this one had none, so the host is not the cause.

## `peak` at 6f3fe611, against b90c7a6e

These later runs replace the manual's rows for `peak`. Each is `ampgrant bench --workload peak --duration 30s --seed N --json` on one fresh 32-core AMD EPYC virtual machine, in the order of the table.
Each run drew its own seed, so the pairs do not share one. All exited with 0, had no violation, failed write or expired lease, and had a utilization above 99.9%. No run was dropped or repeated.
The last column is the host's own count over the whole run, setup and verification included.

| Seed | Commit | Convergence p50; p99 | Cut p99 | Cores | KiB | Time that the host took away, s |
|---|---|---|---|---|---|---|
| 30869 | b90c7a6e | 6.21; 12.67 | 7.92 | 6.39 | 41.1 | 8.5 |
| 24919 | 6f3fe611 | 5.67; 11.33 | 6.81 | 5.71 | 46.4 | 24.3 |
| 1428 | b90c7a6e | 5.53; 10.81 | 7.56 | 5.54 | 41.2 | 0.6 |
| 13353 | 6f3fe611 | 5.50; 10.83 | 6.99 | 5.58 | 46.0 | 0.5 |
| 14435 | b90c7a6e | 5.45; 10.68 | 6.61 | 5.62 | 41.3 | 0.9 |
| 8390 | 6f3fe611 | 5.64; 10.87 | 7.56 | 5.75 | 46.6 | 1.2 |

- **Latency** meets the targets of 12 and 8 ms in all three runs. These runs show no gain over b90c7a6e, whose two runs on a quiet host meet them too.
- **CPU** meets its target, no more than b90c7a6e, by the worst of three, but only because of that release's first run. In the two quiet pairs, 6f3fe611 used 0.6 and 2.4% more.
- **Memory** for each charger rose by 5 KiB, or 12%, in every pair. It has no target any more, and these runs did not trace the cause.

Not run at 6f3fe611: `--protocol ocpp1.6 --server-cpus 6` and the other rows of the manual's table.
