# Getting past a frozen api node

## Problem

A client knew one api node. If it froze, a safety cut waited for the 30 s timeout. The client also misreported writes: it
followed a 301 with a GET and printed "Saved", and it called a write unsent when `net/http` had sent it, lost the
connection, replayed it and then failed to dial.

## Options

| Option | Result |
|---|---|
| A short timeout for each attempt | Not built. It cannot tell a frozen node from `wait=enforced` or a large batch, and would cancel those for ever. |
| Probing the node's health while a request waits | Not built. A node that is cut off from the store looks healthy for 2 s. |
| Hedging: after 200 ms, also send to the next node, under the same idempotency key | Chosen. It needs no diagnosis, and a slow node can still win. |

Token creation and membership changes have no idempotency key, and a backup is a stream. They hedge only a probe of
`/healthz`, and then go to one node. A large body does the same first, and its delay grows with its size, so that it is
not sent to every node of a busy cluster.

`rule set --wait` with the first of two nodes stopped by SIGSTOP took 280, 265 and 266 ms, process start included. Without
`--wait` and without a fault it took 44 ms. Both are from a shared machine.

## What the key does not cover

The first design relied on the key alone. But the abandoned request stays in the frozen node's socket, and the store
forgets a routine key after 100 s at peak. A node that resumes later would apply it again. So a node that notices a pause of
2 s holds writes for 250 ms, in which `net/http` reads the client's close, and drops those whose client has left. Of 20
writes abandoned in a stopped node's sockets, none was applied when it resumed.

A request that the network itself delays for longer than its key is kept can still apply again. `If-Match` prevents that,
and the CLI's rule writes always carry it.

## Outcomes

`httptrace` counts the connections and responses of an attempt, which shows a replay. After a transmission without an
answer, only a refusal by an api node resolves the outcome. A proxy's 503 does not, nor does a 401 or a conflict about the key.

## Late copies that the store did not recognize

Hedging is safe only if the store recognizes the losing copy. With one api node stopped for less than the 2 s of the pause
detector, readings of 2 A and then 30 A left 2 A in the store, and a van got 32 A beside 30 A on a 40 A fuse (3 of 3 runs with ten
hedged readings). A test that holds one copy of each kind of write and delivers it after the next write found three causes:

| Cause | Example | Fix |
|---|---|---|
| Readings ignored their key, so that 400 a second would not displace other keys | Above | Readings have their own table of keys. |
| A refusal recorded nothing | A `DELETE` gets 404, the caller creates a safety rule, and the late copy deletes it. `isolate` and the reinstatement of a key have the same shape. | The store records the refusal with the call's time. |
| A `PUT /v1/topology` without a difference never reached the store | Its late copy restored a rating that had been lowered since. | It is sent as an empty change, and identified by the hash of the request instead of the difference. |

Options that lost:

- **Ask the socket whether the client has left** (`POLLRDHUP`) in place of the pause detector. I had chosen this before I saw that the api serves
  HTTP/2, where a cancellation leaves the connection open. It also misses a copy that waits between the api node and the store.
- **Let every refusal use up its key,** as payment APIs do. A program that derives its keys from its own ids, and repeats a safety cut after
  fixing the cause of a refusal, would be refused for 20,000 further safety writes. The call's time tells a copy from a new attempt.
- **Let the client fill in `sequence` from its clock.** One reading from the CLI would lock out a meter that counts 1, 2, 3 for a minute.

A key does not help a reading that timed out, was never saved, and arrives after its successor. The call's time orders those. Two hosts' clocks
may differ, so a reading that seems overtaken may still raise the base load, and is accepted in full once the other is stale.

The first version had two faults, both seen on real processes:

- It refused every call with the key and an *earlier* time. After a refusal for a host whose clock was 60 s ahead, another host's corrected safety cut got 409.
  The time is now only an identifier there, and each refused call has its own record.
- The leader's own refusals, such as that of a past `end_time`, never reached the log. The caller corrected the date, and the late copy then passed as a write
  that only ends the rule, and lifted the safety cap. The leader now proposes its refusal, which also replaced its separate lookup of the key.
- Refusals were first recorded under the idempotency key itself. A script that reused one key then built one hash chain, which each of its calls scanned on the
  applier: 431 µs for each of 100,000 refused calls, and rising. With the call time mixed into the key it is 2.4 µs (`BenchmarkRefuseCallsWithOneKey`).

## Answers that only one node would give

"The first answer wins" assumed that every node gives the same one. A node that is cut off answers first, because it answers from its cache.

| Stale answer | Fix |
|---|---|
| 401 for a new token, or 403 after a confirmed restore. It cancelled a safety write on the healthy node. | The node first checks that it reaches the store, and answers 503 otherwise. That also helps clients behind a balancer. |
| An old list of tokens or revoked keys | The same check |
| 200 with every depot `no_owner`, or with no quorum; 202 from a node that is stopping | The node cannot tell its own isolation from an outage, in which this answer is the right one. It marks the response, and the client asks the others. |
| 200 from `/healthz`, so that backups and new tokens never left the node | The probe is a linearizable read. `/readyz` would pass for the first 2 s, in which a new token got a 504. |

Waiting for every node after a doubtful answer would let a frozen node hold a mistyped token for the whole timeout. The others get 1 s.
