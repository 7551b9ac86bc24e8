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
