# The write path of an api node

## Problem

One `PUT` of a rule over TLS cost 180 to 200 µs in the api, against a floor of 22 µs for a paced event loop that only reads and answers. The handler was an eighth of that. `net/http` was a third,
with a goroutine and two deadlines for each request, and huma with the middleware a fifth. The rest was the scheduler and the store client. At 50,000 changes/s the api nodes took 9.2 cores.

Unless stated otherwise, figures are single verified runs of 10 s with 6,000 chargers, on 8 otherwise idle cores of a shared 32-core Xeon.

## Options

| Option | Result |
|---|---|
| fasthttp with a handler that bypasses huma | [Earlier](hot-path.md): 28% less. It keeps a goroutine for each connection, and needs a second copy of every check. |
| An event loop that runs the same handler | A prototype gave 41% less. It had no timeouts, limits or drain, and building them would have repeated `net/http`. |
| A loop under `net/http`, which answers requests inside the connection's `Read` | Not built. Only the size of its buffer would show whether `net/http` is between two requests, and a mistake there misframes a request. |
| **Loops that take a connection by `Hijack`, and return it for any request that they do not accept** | Chosen |

A loop accepts only a complete, valid write of one rule that has nothing to wait for but the store. It parses with `http.ReadRequest`, and calls the ordinary handler's functions for the token, the
preconditions and the body. If any of them objects, the bytes go back to `net/http`, which does the work again and gives the refusal. So no error text, limit or timeout exists twice. A header that is not known
to be harmless also goes back, so a later feature cannot be ignored by mistake. `TestDirectWritesAnswerAndSaveAsTheOrdinaryHandlerDoes` sends each case both ways.

The goroutine that receives the store's replies writes the responses. A write thus has no goroutine, context or timer of its own.

| | Api, cores | For each write | Convergence p50; p99 |
|---|---|---|---|
| 5,000/s, before | 1.01 | 203 µs | 3.9; 9.3 ms |
| With the loops | 0.48 | 96 µs | 4.0; 10.7 ms |
| Also [batched](adaptive-batching.md), because the servers have 3 cores | 0.34 | 68 µs | 8.8; 37 ms |
| 20,000/s, before, on one node | 2.10 | 105 µs | 53; 149 ms |
| With the loops, on two nodes | 0.99 | 50 µs | 10.6; 27 ms |
| 19,000/s on one node, batched on a busy machine, for 8 s | 0.75 | 40 µs | |

The rows at 20,000/s also differ in other roles' changes.

## What stands in the way

The loop is at two to three times the floor. Its profile at 68 µs has no large item of ours:

| Part | µs |
|---|---|
| The response: `sendto` with the loopback's TCP input, TLS, JSON | 17 |
| Decoding and validating the rule | 9 |
| `http.ReadRequest` | 9 |
| The store's stream, both ways | 8 |
| The scheduler and `epoll` | 8 |
| Reading: `recvfrom` and TLS | 5 |
| Collections | 4 |
| The token, the lane and the rest | 8 |

Most of it is cache misses: hundreds of connections take turns, and the process sleeps between batches. fasthttp's parser would save perhaps 6 µs, but two parsers may disagree about where a request ends. HTTP/2 is unchanged, and is what the Go client uses with TLS.

## Bulk writes

| Option | Verdict |
|---|---|
| The client merges calls into `rules:batch` | Not built. A batch is atomic and has one key, so one refused rule fails all, and a retry must repeat the same batch. |
| A stream of lines in both directions | Not built. Proxies buffer it, and failover would need resumption beside the client's hedging. |
| **`rules:bulk`: independent writes with their own keys and results** | Chosen. A failed write is repeated singly, by the existing code. |

This changes the workload, so its gain is apart from the above. Safety writes, a tenth of `peak`, stay single.

| | Api, single; bulk | For each write in bulk |
|---|---|---|
| 5,000/s, spare cores | 0.48; 0.50 cores | 100 µs |
| 20,000/s | 0.99; 0.89 cores | 45 µs |
| 15,000/s on a saturated machine | Not run; 0.35 cores | 23 µs |

The guess was a gain of several times. Against the loops it is small while the store answers in 2 ms, because a request then has under ten writes and costs 300 µs over HTTP/2. It is
the gain of a Go program that would otherwise send single HTTP/2 requests, at 200 µs or more each. A fixed wait would fill the requests, but would limit a sequential caller to 200 writes a second.

## A node whose CPU is saturated

Only routine writes were [shed](rest-api.md#a-node-whose-cpu-is-saturated), so other requests could keep a safety write in the kernel's queue. We confined an api node to one core of the busy machine, and sent one kind of request
in a closed loop on 14,000 connections for 6 s, without TLS. A safety token wrote 20 times a second on an open connection.

| Safety write in ms, median; slowest | Before | With the loops | Also with the gate |
|---|---|---|---|
| `/healthz` | 898; 976 | 1,127; 1,353 | 12; 131 |
| A viewer reads a rule | 203; 1,131 | 217; 1,368 | 20; 148 |
| Invalid writes | 2,003; 2,106 | 92; 1,663 | 23; 145 |
| Writes with a failing `If-Match` | 60; 1,299 | 19; 1,103 | 19; 255 |

The wrong guess was that a loop of their own would protect safety writes. That loop wakes through the runtime's poller like any connection. The gate instead moves the queue into the process: each role gets 64 requests for each
pass through the poller, and a client that waits sends nothing more. It refuses nothing that passed before, so health checks still succeed. A safety write that `net/http` serves took the same, at most 305 ms.

## Beside large requests

A probe asked for `/healthz` 100 times a second during `abuse`, on 16 cores. That is the api's own part of the latency, and its p99 was 89 to 125 ms. The node used 2.5 to 3 of its 4 processors, allocated 750 MB/s,
and collected every 0.15 to 0.5 s. The guess was that writes waited to assist the collector. One run each, with the full-size requests beside 3,000 chargers:

| | Probe's p99, ms | Api, cores | Its RSS, GiB |
|---|---|---|---|
| Unchanged | 89 | 3.0 | 1.1 |
| 2 GiB of heap ballast, so few collections | 25 | 2.6 | 4.9 |
| **`GOMAXPROCS` 12, with the slots of 4** | 5.6 | 3.5 | 0.9 |
| Both | 4.2 | 3.1 | 2.7 |

So writes waited for a processor. The slots for bodies and lists take half of them, but the encoder of rules, the decoding of gRPC answers and the collector take the rest. Putting those into slots too was not built: a controller's answer
would wait behind a body's 0.5 s and time out. The node now adds 8 processors until 10 s after its last large request. In a container with a CPU limit it does not, since the kernel would throttle all threads; there the delay remains.

| `abuse` with 60,000 chargers, 16 s, alternating | Probe's p99, ms | Convergence p50; p99, ms | Safety cut p99, ms |
|---|---|---|---|
| With spare processors | 8.6 | 12.4; 84 | 46 |
| Without | 20 | 9.4; 65 | 49 |
| With | 7.5 | 11.0; 55 | 37 |

**`abuse` still misses 50 and 25 ms, and the whole path shows no clear gain.** Its slowest changes fall into one or two half seconds of each run, in which the probe stays under 17 ms, so they wait in a later stage. These 16 cores also ran the load,
and were busy enough for batching.

## The memory of dense bodies

Peak RSS of a node when operator, utility, admin and safety tokens each send one body at once:

| Bodies | Before | Bodies over 256 MiB take turns | And lists end at 200,000 values |
|---|---|---|---|
| 2.65 million deletes | 3.8 to 4.6 GiB | 3.2 GiB | 0.5 GiB |
| 190,000 rules with 8 labels | 2.9 GiB | | 2.2 GiB |
| Those, and the densest YAML topology | 4.7 GiB | | 3.2 GiB |

That narrows the fault and does not remove it. The YAML library alone takes 2.4 GiB, and the limit that allows it is documented. Decoding a list's elements one at a time was not built: the decoded rules are
as large as their tree. Turns cost time: on the busy machine, the last of five bodies waited 8 s and got 429.

## The generator

It takes 70 µs for each request at 15,000/s, of which the kernel has a third and the scheduler a fifth. Waking at most every 0.3 ms took it from 1.05, 1.05 and 1.08 cores to 0.93, 1.03 and 0.97, in alternating runs, with no
change in the servers' CPU. Latency counts from the scheduled time, so it includes that wait. An event loop might halve the cost, but would need a second copy of the retries and the failover; it was not built.
