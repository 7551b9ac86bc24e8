# Decoding and serving REST requests

## Problem

`PUT /v1/rules/{id}` runs 5,000 to 50,000 times a second, and its input sets currents. General-purpose decoders are
lenient in ways that matter here: `encoding/json` ignores case, takes the last of two duplicate keys and reads `null`
or a missing `rating_amps` as 0. An empty `circuit` would silently widen a scope to the depot. Files also need the line
of every error.

## Decoding

| Option | Result |
|---|---|
| Huma's schema validation, then `encoding/json` | Rejected from reading its source, not measured: it decodes twice, cannot see duplicate keys, echoes the whole body in some errors and refuses the content type of `curl -d`. |
| A tree of nodes with lines, copied into structs by their tags (`internal/core/document`) | Chosen. One set of rules and errors for YAML files, JSON files and request bodies. |
| YAML v3 as that tree's parser | Dropped. Five of six test files with a syntax error got no line or that of the enclosing block. With v4 all six are right. |
| The YAML parser for JSON too | 60,000 chargers take 575 ms as YAML. The same fleet as JSON takes 181 ms through `jsontext`, which also reads surrogate pairs. |

Huma remains for routing, parameters and the OpenAPI document. It reads `?dry_run` without a value and an empty
`If-Match` as absent, which would make a dry run a real write, so the middleware refuses both.

## Cost of a write

CPU of the api process per request at 5,000/s over 50 connections, with GOMAXPROCS=4 and a real store, in three
alternating runs of 4 s. The 32-core machine had a load average of 135 to 215, so only the differences mean much.

| Server | µs per request |
|---|---|
| Bare `net/http` that sleeps 2 ms and answers | 89, 106, 104 |
| api | 139, 167, 177 |
| api, reusing the JSON tree | 133, 162, 182 |
| the same with GOGC=800 | 137, 155, 178 |
| the same with GOMAXPROCS=1 (one run) | 98 |

The guess was that allocation dominates, since `mallocgc` is 44% of the handler alone. It does not: neither reusing the
tree nor collecting less often rose above the noise, so GOGC stays at its default. In the profile, system calls and
futex wake-ups take 35%, and decoding with validation 4%. About 60% of the cost is `net/http` itself, which reads,
writes and starts a background reader for each request. Fewer threads mean fewer wake-ups. Going much lower needs
another HTTP server, not a faster handler.

The reuse is kept because it is small: by itself it takes `BenchmarkPutRule` from 5,748 B and 70 allocations to
4,180 B and 59.

## Limits on clients

A global limit on requests in progress lets one stalled client take all of it, so budgets are per token. Small writes
are exempt, because only the store client's lanes can tell a safety write from a routine one. The routine lane holds
8,192 writes. At 16,384 it was above the connection limit, so over HTTP/1.1 routine writes could have held every
connection without one of them getting 429.

`netutil.LimitListener` was tried for the connection limit and removed. It hides `CloseWrite`, so `net/http` closed
with unread input and a test's client got a reset in the middle of its 431.

## A node whose CPU is saturated

With `peak --rate 150000 --apis 1`, safety cuts took 7 to 10 s. They spent that time in the generator's queue, but the api
caused it. A saturated node serves ready connections in turn, so the 3,000 safety connections, a fifth of all, got less
than the 15,000 writes a second that they were offered. Few routine writes got 429, because they waited in the kernel and
not in the store client's lane. An immediate 429 frees little, since it costs most of a write and the generator sends its
next request at once.

Go reads the network poller when it runs out of goroutines, so its run queues do not show that backlog. The api measures
it with a probe: a byte written to a pipe waits in the same queue, and the routine writes handled meanwhile are the
backlog. Above 2,048 the node sheds for 5 s: it refuses routine writes that find a backlog above 128, and sends each 429
after 0.5 to 1.5 s. That limits a refused connection to about one request a second. We did not answer at once and then
pause the connection, because a client's pool could put a safety write on it.

| 9 s runs | Safety cut p50 / p99 | Saved/s |
|---|---|---|
| Before (`12eef89`) | 6.5 / 8.2 s | 24,900 |
| Shedding until 1 s passes without a refusal (`abe67c2`) | 26 / 203 ms | 31,900 |
| **Shedding for 5 s after a backlog of 2,048** | 30 / 177 ms | 32,800 |

No lease expired. The last two rows include the changes of [wakeups.md](wakeups.md). The second is not kept because each
refusal at the low limit extended the shedding, so a busy node might never have left it. All three runs fail P4: the
generator's routine writes wait for up to 10 s for a connection, and their latency counts from the scheduled time.

## Two cores and 7,000 TLS connections

The [independent check](independent-check.md) saw safety writes of 3.1 s on such a node. To reproduce it, we confined an api node to two cores with `taskset`, opened 7,000
connections at once, and sent routine writes with a failing `If-Match` on each for 12 s, without pauses. A probe sent 20 safety writes a second in each of three ways.
The machine was shared. There were two causes:

- **Handshakes.** 7,000 of them are 2 to 3 s of work, and were runnable ahead of every request. Shedding did not see them.
- **Refusals.** Each refused connection returned once a second. With HTTP/2, refusals were more than half of all answers.

| Slowest safety write in ms, HTTP/1.1 load | Open connection | New connection, other address | New connection, the load's address |
|---|---|---|---|
| Before | 1,347, 1,248, 1,601 | 3,320, 2,564, 2,704 | 3,319, 2,518, 2,726 |
| A refusal delay that grows with the refused clients | 984, 1,445, 1,602 | | 2,245, 2,424, 3,084 |
| And handshakes in batches of 64, by address in turn | 341, 335, 312 | 490, 457, 414 | 4,209, 4,291, 4,286 |
| **And shedding while 512 handshakes wait** | 366, 295, 360 | 495, 318, 502 | 2,408, 2,376, 2,790 |

| The same with HTTP/2 load | Open connection | New connection, other address | New connection, the load's address |
|---|---|---|---|
| Before | 1,621, 1,567, 2,352 | 2,631, 4,386, 4,120 | 2,631, 4,386, 4,120 |
| The refusal delay | 2,052, 1,627, 1,649 | | 4,020, 3,268, 3,960 |
| And batches | 866, 545, 633 | 1,149, 708, 737 | 7,645, 6,748, 6,859 |
| **And shedding** | 639, 438, 894 | 984, 503, 888 | 3,181, 2,872, 3,244 |

The second rows are from an earlier series, in which the unchanged node took 1,129 to 1,594 ms on an open connection. The refusal delay does nothing for the burst. By itself it cut the refusals from about 60,000 to 23,000, and the
node passed 8 to 97% more writes to the store. In one pair of `peak --rate 150000 --apis 1` on the busy machine, which has no TLS, it took the safety cut's p99 from 3,667 to 577 ms, and the saved
writes from 234,000 to 292,000; that build also had the [early resend](cellular.md). The cost is a 429 after up to 4.5 s instead of 1.5.

**The last column is still a miss.** Before its handshake, nothing but the address tells a safety client from the others, so it waits for those of its own address. That includes every client behind one TCP proxy.
The peaks that remain after the burst coincide with garbage collections, whose mark phase takes 150 to 400 ms on two cores.

These did not work:

| Attempt | Result |
|---|---|
| One queue, served from both ends | A connection that arrived after the burst was fast. One that arrived within it took 3 to 7 s, and some failed at the handshake's timeout. The timeout now starts after the wait. |
| Batches of 256 | 638 and 1,276 ms on an open connection, in one run with each protocol. A write passes through the poller's queue several times. |
| Shedding for as long as 2,048 refusals are delayed | The guess was that the periodic peaks were the end of each shedding period. They stayed. |

The gateway bounds its handshakes with permits instead. It runs them itself, whereas `net/http` offers a hook only before the key exchange, and none at which to return a permit.
