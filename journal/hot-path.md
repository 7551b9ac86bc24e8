# The write path without the governor

## Problem

[wakeups.md](wakeups.md) met its CPU target by switching `GOMAXPROCS` at run time, with forced collections, raw system calls under gRPC,
heap ballast and pacing timers. That hid the hand-offs between goroutines and removed none. The new target was `peak` on 3 cores without
the governor. **That target is missed**; the roofline below shows why.

From the REST handler to the controller's receiver, through one follower, a rule change crossed:

| | Before | Now |
|---|---|---|
| Hand-offs between goroutines | 15, of which 8 in gRPC | 3: to the leader's disk, the follower's disk and the applier |
| Further hand-offs for the reply | 4 | 1 |
| Pacing timers | 2 | 1, between group commits |
| Encodings of the rule, apart from copies of its bytes | 5: for the store, its body hash, the entry, the state and the session | The same |

The three hand-offs stay because a slow disk or a large entry must not delay a heartbeat.

## Method

Six virtual machines of 8 cores each ran `bench --scale 0.1 --rate 5000 --duration 6s`, with the variants in rotating order and new
seeds. That is the full write load of `peak` with a tenth of its connections. The machines had noisy hosts: CPU repeats within about 0.15 cores,
except for some quiet runs that needed a fifth less. The convergence p99 of one build ranged from 9 to 41 ms, so only medians of latency are used.
Figures are medians of 3 to 6 runs, on this one shape of workload. None is from the full fleet or from 50,000 changes/s.

## Roofline

From `perf` at 5,000 changes/s with four threads. Putting a thread to sleep and waking it costs about 25 µs here, and a
loopback `send` about 20 µs, including the receiver's TCP input.

| Stage | Floor, cores | Measured, cores |
|---|---|---|
| Api: a wakeup, a read, TLS, decoding and a send for each request | 0.35 | 1.0: scheduler 0.23, the send 0.14, the rest of `net/http` 0.25, huma and the middleware 0.15, the handler 0.11, of which decoding and validation 0.04 |
| Stores: three `fdatasync` for each commit | 0.35 | 0.37, and 0.17 for the runtime's monitor thread, which polls during each |
| Stores: decoding and applying on three members | 0.15 | 0.3 |
| Stores: messages and wakeups | 0.25 | 0.75 |

So the write path alone has a floor of about 1.1 cores and takes 2.6. With the 0.75 for chargers' frames and 0.35 for decisions and relay
streams that earlier measurements gave, 3 cores would need every role within a third of its floor. With more than one processor, the Go runtime wakes
a second thread for each goroutine that becomes ready, so `net/http` alone, which starts a goroutine for each request, rules that out.

## Each change by itself

| Change | Api | Stores | All servers | Kept |
|---|---|---|---|---|
| Before, with the governor | 0.71 | 1.64 | 3.59 | |
| Without the governor | 0.93 | 1.84 | 4.34 | Yes |
| Streams as frames over TLS instead of gRPC (`ed395da`) | 0.97 | 1.75 | 4.06 | Yes |
| The store sends without sender goroutines (`58a9a4f`) | 1.00 | 1.60 | 4.03 | Yes |
| No heap ballast; no 1 ms timer in the api | 1.02 | 1.62 | 4.04 | Yes: no cost, and 50 MiB less |

Each of the following differs from the last row, or from the one before it, in one thing:

| Variant | Effect on cores | Decision |
|---|---|---|
| The governor again | -0.6, in the api, the controllers and the gateways; nothing in the stores | Removed. It is the largest gain here, but it works against the runtime, and ignores a container's CPU limit. |
| `GOMAXPROCS=2` | -0.2 | Not prescribed: a snapshot or a large batch would leave no idle processor to poll the network. |
| `GOMAXPROCS=1`, one run at scale 0.25 | 0.4 less than with the governor, and a p99 of 148 ms instead of 57 | No |
| fasthttp for `PUT`, with a handler that bypasses huma | Api -0.28; at 12,000/s -0.31 of 4.5 | No. That is 7%, for HTTP/1.1 only, and needs a second copy of the checks on every write. The prototype lacked most of them and was not committed. |
| Ordinary system calls in the api | +0.07 | Taken |
| Ordinary system calls in streams | +0.25: 0.12 each in controllers and gateways, and nothing in the stores | Raw calls stay. That is only 6% of all servers, but a sixth of those two roles, and the chargers' sockets need the calls anyway. |
| No interval between group commits | Stores +0.28, with the same latency | The interval stays: a sixth of the stores' CPU here, and [more on a faster host](wakeups.md#each-change-by-itself). |
| 3 ms instead of 1.6 ms | Stores -0.12 | No |
| A safety write does not end that interval | Stores -0.08; a safety cut's median 1 ms or more later | It still does. |
| The same with 2.5 ms, and 2 ms in the api | Stores -0.35; medians 1 to 1.5 ms later | No: the latency targets come first. |
| Routine batches grow after 0 or 8 unanswered ones, instead of 1 | Within the noise; 8 cost about 0.1 | 1 |
| Timer slack of 300 µs, to slow the monitor thread; one run | None seen | No |

**The api's probe pipes stay, on [earlier evidence](rest-api.md#a-node-whose-cpu-is-saturated).** A new test at 20,000 changes/s with one thread for each node
was inconclusive: shedding lowered the safety cuts' p99 in two of six pairs and raised it in four. The whole machine was near its limit there, and not only the api.
The packed state was not measured again; [state-machine.md](state-machine.md) has its gain by itself.

## The transport

Each call in which the client streams has its own TLS connection, chosen by ALPN on gRPC's port. It implements gRPC's stream interfaces, so
handlers, stubs, status codes, roles and revocation are unchanged. gRPC keeps the unary calls and the watches, which need its multiplexing and are rare.
No other RPC library was tried: the gain lies in a send that never blocks and needs no goroutine, which an RPC interface does not offer.

A write to a `tls.Conn` cannot be resumed, so TLS writes into a buffer, and the caller gives the kernel what it takes. If bytes remain, or a message
exceeds 64 KiB, a goroutine takes over until the queue is empty. The queue stays with its owner, so merging and priorities work as before.

## Other interfaces

Milliseconds through the CLI on one of those machines, in one run with 300 chargers and two with 60,000, with one rule for each charger.

| Command | 300 | 60,000 |
|---|---|---|
| `topology validate`; `diff`; `export` | 21; 26; 49 | 813, 1,014; 1,815, 2,169; 2,484, 2,632 |
| `rule apply`: dry run; create; replace | 42; 40; 54 | 1,868, 1,902; 1,448, 1,747; 2,153, 2,402 |
| `rule list`; for one depot | 25; 28 | 777, 808; 29, 30 |
| **`rule export`** | 47 | **5,732, 5,767** |
| `status`; `rule set --wait` | 26; 35 | 49, 55; 37, 64 |
| `cluster backup` (21 MB); `restore` | 31; 35 | 408, 486; 660, 809 |
| `dev`, until all chargers are connected: new; resumed | 679; 577 | 30,747, 33,801; 26,710, 26,831 |

The worst gap was `rule export`, at seven times the list that it prints. The YAML library allocated 2.8 GB for one document, so it now gets 100 rules at a time, in
parallel, as does `topology export` by depot. The start of `dev` has both ends of 60,000 handshakes on those 8 cores.

## Wrong guesses

- **The hand-offs are most of the cost.** Removing 12 of 15 saved 0.3 of 4.3 cores. A woken thread serves several goroutines, so most hand-offs were
  nearly free. What costs is each time that a process leaves and re-enters the idle state, and that follows the number of messages and syncs.
- **Decoding through YAML nodes and validating twice matter.** Decoding with validation is 6 to 8 µs of a request's 120 to 200. Typed decoding would need
  a second set of rules and errors, for at most 3% of the api. The store validates again because it does not trust an api node's build.
- **The api's timer saves messages.** The rule that batches grow with the unanswered ones already did.
- **The applier has time to send.** With 600,000 chargers on 16 machines it was saturated, and spent 1.6 of its 9.2 s on sending. More than eight messages now
  go to another goroutine. That change has not been measured.
- **A rewritten function is the one that was read.** `58a9a4f` replaced the session's sender after a rebase, and dropped the updates of fleet and label
  rules for five minutes. Only end-to-end tests noticed.
