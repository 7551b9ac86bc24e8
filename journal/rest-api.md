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
