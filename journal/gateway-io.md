# Gateway I/O: an event loop instead of a goroutine for each connection

## Problem

A gateway holds 10,000 TLS connections. Its share of `peak` is about 3,000 grants, their
acknowledgements and 2,000 periodic statuses a second, with a budget of 0.25 cores (83 µs for each grant)
and 15 to 20 KiB for each connection. In a flip it writes to every connection, and safety cuts must overtake.

The first design, commit `21756c5`, had a reader goroutine for each connection and four shared
writers. It took 0.7 cores and 32 KiB. Stacks were 8 KiB of that. In its profile, 37% of the time was
the scheduler looking for work and 26% was `futex`.

## Method

```sh
GOMAXPROCS=4 go test ./internal/gateway -run - -bench Gateway -benchtime 1x
```

This runs a gateway process between a fake controller and 10,000 chargers that answer at once, on a
32-vCPU AMD EPYC virtual machine. Other jobs ran throughout, with load averages of 37 to 76 for the
first table. CPU and memory were fairly stable; times varied by a factor of two or more.

## Roofline

| Part of one grant and its acknowledgement | Cost |
|---|---|
| AES-GCM, one record each way | 0.3 µs (0.14 µs measured for one) |
| One `write`, one `read` and the poll over loopback, where the sender also runs the receiver's TCP stack: a bare TCP program | 21 to 22 µs |
| The same with TLS | 24 to 27 µs |

A push cannot cost less than about 25 µs for each grant, and ours costs 24 to 40. At peak, with a read
for each periodic status, the floor is about 30 µs. Everything above it is the cost of waking threads
for a handful of frames, which is high in a virtual machine.

## Result

Three alternating runs of each design:

| | Goroutines (`21756c5`) | Event loop (`2fa17aa`) |
|---|---|---|
| Peak, CPU for each grant, µs | 234, 246, 249 | 130, 161, 177 |
| Peak, round trip p50, ms | 0.74, 0.71, 1.04 | 0.65, 1.09, 1.21 |
| Peak, round trip p99, ms | 4.2, 1.8, 2.8 | 1.3, 3.1, 3.1 |
| RSS for each connection, KiB | 31, 33, 32 | 16, 16, 16 |
| Push to 9,900 and all acknowledgements, median, ms | 131, 103, 131 | 118, 174, 206 |
| Push, CPU for each grant, µs | 38, 37, 40 | 35, 33, 38 |
| Safety cut to the charger during back-to-back pushes, p99, ms | 94, 78, 96 | 17, 64, 55 |

The event loop wins on memory, CPU and safety cuts. Latency at peak is the same within the noise. It
loses on the length of a push, because it keeps one of the four processors idle for safety cuts.

**The CPU budget is missed:** 0.4 to 0.5 cores for each gateway instead of 0.25.

## Each change by itself

One run each, in this order, at `GOMAXPROCS=4` and a load average of 5 to 7:

| Change | Peak CPU for each grant | RSS |
|---|---|---|
| Goroutines | 242 µs | 33 KiB |
| One epoll reader; one `read` for each event; raw system calls | 180 µs | 17 KiB |
| A repeated `Status` waits for the next message or tick | 174 µs | 16 KiB |
| The stream's receiver writes up to 16 frames itself | 150 µs | 17 KiB |
| Not kept: raw system calls on the gRPC connection too | 122 µs | 16 KiB |

- **Repeated statuses** gain within the noise here. The change stays because it also spares the
  controller a message for each of them; that side was not measured.
- **Raw system calls under gRPC** keep the runtime's monitor thread asleep; it was 14% of the profile.
  That is a change to every link between nodes, and a sleeping monitor preempts nothing, so it needs
  a measurement of the whole cluster first.
- **Two processors free instead of one.** With three writers and the reader on four processors, nothing
  polls the network but the monitor thread, every 10 ms. Cuts during a push took 52 and 64 ms at p99;
  with two writers, 13 and 24 ms. The push took 112 and 114 ms against 102 and 149 ms.

## How crypto/tls runs without blocking

The poller and the socket are in package `socket`, since [the simulator uses them too](flip.md).

- `readRecordOrCCS` records a read error as permanent unless it is a temporary `net.Error`, and keeps a
  partial record in its buffer. `EAGAIN` is such an error, so reading resumes at the next event.
- Any write error is permanent. So a full send buffer closes the connection, which suits us: its
  content is stale, and no writer ever waits for a charger.
- The handshake can buffer the first frames, which epoll will never report. Each new connection is
  therefore read once before it is watched. A test sends the `Hello` in the handshake's last segment.
- The epoll descriptor is registered with Go's own poller, so no thread blocks in `epoll_wait`. Each
  socket is duplicated and its `net.TCPConn` closed, or both pollers would see every frame.

## A sleeping reader still woke its thread

The reader sleeps 0.5 ms after a partial batch. But Go's poller watched the epoll descriptor all the time, so each frame
woke a thread that found no goroutine to run. Go now watches a second epoll instance, which holds the first as a one-shot
entry that is armed only when the reader has found nothing. That saves 0.2 to 0.3 cores on six gateways
([wakeups.md](wakeups.md)), which now use 0.26 to 0.29 cores each.

The first version switched the entry's event mask and never consumed the event. It lost a wakeup within a few thousand
rounds of a stress test, most likely because arming an entry that is still on the ready list wakes nobody.
`TestPollerLosesNoWakeup` is that test.

## What failed

- **Parallel readers.** We guessed that one reader limited a push, and split large batches over four
  goroutines. The push stayed at 145 ms. A trace showed them waiting for the router's mutex, which they
  took for each frame. Now one reader decrypts 64 sockets and locks once.
- **Always writing from the receiver.** Writing 16 frames after every message kept later messages, and
  the safety cuts in them, unread during a push. It now writes only if that empties the queue.
- **`runtime.Gosched` between batches** left cuts at 49 and 57 ms: the scheduler serves its global
  queue before it polls the network.
- **One processor** is cheapest (106 µs, or 74 µs with raw calls under gRPC), but a push takes 250 to
  270 ms and cuts wait 400 ms behind it. Thirty-two processors cost 165 µs, against 152 µs with eight.

About 9 KiB of each connection is live heap, three quarters of it held by `crypto/tls`: the parsed
certificate, two AES-GCM states and two buffers. The rest of the RSS is the collector's headroom.
In a cluster at `peak`, a gateway's live heap is 11 KiB for each connection: 3.1 of TLS buffers, 2.2 of certificate, 2.2 of
cipher state and 1.2 of `tls.Conn`, none of which `crypto/tls` has a call to release. The governor collects at two thirds of
the headroom, and the RSS in 60 s runs is 19.5 to 20.1 KiB. Going lower needs a lower `GOGC` or a record layer of our own;
we tried neither.
