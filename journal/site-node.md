# A site node: the process, its uplink and its key

A depot should go on reallocating while it cannot reach the store. [The rules](../docs/protocol.md#site-nodes) let one owner grant without confirmations.
This entry is about the process that follows them, on a machine that stands in a shed and may be stolen.

## One process

The site runs the unchanged controller and gateway. They are joined by an in-memory stream, not by TLS on loopback, which would have needed a listener
that accepts the role `site`. No controller or gateway accepts that role at all, so a stolen key has only the stores to talk to.

A gateway checks its wall clock against its controller's before it writes OCPP profiles (O4). In one process that check would always pass. The site instead takes the store's
time from each confirmation and continues it with `CLOCK_BOOTTIME`, which also counts a suspension. The store's clock does not listen to sites, or 400 sheds could outvote it.

## The lock

A restart must not wait for an admin, and two sites must never grant at once. A process id or a host name proves neither. The lock is an `flock` on a file, and its
id hashes the file's random content with its inode. A later holder of the same id knows that the earlier one has ended, and is not merely paused. A copied directory gets another
inode, and so waits for an attestation. A copied disk image does not, which the manual says.

## Status without an inbound connection

| Option | Why not |
|---|---|
| Api nodes call the site | Needs a route and an open port at each depot |
| The site connects to every api node | A second list of addresses, and a second server that must confine a stolen key |
| Queries travel in the control session | Only the leader has one, so status would end with the majority, just when it is needed |
| **A stream to each store member, which relays queries** | Chosen |

The list of depots does not query 400 uplinks. Each site pushes its summary every 2 s, and at once when its condition changes. The store's leader exports the
sites' problems as metrics, because Prometheus cannot reach a depot either.

The start of an outage is in the replicated state. In a leader's memory, each election would have reset "offline since".

## Two faults that chaos missed

Both need a live site process without the depot, which no scenario had. A spare that connected during an outage kept the store's one session of that depot, so the holder of
the delegation never returned. The holder now displaces any other lock. And a site whose depot had lost `site_node` refused its chargers as unknown, which made
them start over at the site. It now closes their connections as a central gateway does for a delegated depot.

## Periods

| | Central | Site |
|---|---|---|
| Confirmation | 50 ms | 500 ms, and 100 ms for 300 ms after a rule |
| Silence that ends a stream | 3 s | 5 s |

With 500 ms throughout, chaos found intervals in the cap history that said "exceeded by 4 A" over a brief excess of 89 A. An excess is dated by the confirmations
around it. So an ordinary cut that straddled one seemed to last a second, and covered the brief ones beside it. The faster period after a rule ends most cuts below that second.
The rounding remains larger than the verifier's 50 ms, and it no longer compares the last second at each end of a site's `exceeded` intervals.

An idle site still exchanges 0.9 kB/s in 27 segments a second, over 12 connections. Most of that is heartbeats to three members.

## What a stolen key could do

Refusing other depots' ids was the small part. These would have given it power over other depots without naming one:

| Through | Prevented by |
|---|---|
| Its lag, which throttles all writers | A site's lag counts for nothing |
| The date of its reports, by which all depots' energy and events expire | A bound of one hour ahead |
| Another gateway's id at the record store, whose lease it could take | A site's ids begin with a hash of its depot |
| `init site --hosts` with a gateway's or another site's name | Each host belongs to one of them |
| Writes and registrations without end | A token bucket for each depot |
| Connections, calls, and messages that announce or decompress to 256 MiB | Quotas for each depot in the transport. An unfinished gRPC message still grows, by 1 MiB/s |

## The outage benchmark

Its first form had one vehicle leave and another arrive every 10 s. Native arrivals waited 8 ms, but OCPP ones up to 31 s instead of 15. The plan first gave the arrival the departed vehicle's share.
Six seconds later the gateway assumed a vehicle at that charger, whose queue was blocked by its stop. Only then were the neighbours cut, and the next departure took that cut back.
Assuming the vehicle at once would save the 6 s, but would cost two more profiles at each departure online.

With 10 s between a departure and the next arrival, two runs in four had a wait of 26 or 41 s. The charger's increase interval of 30 s had kept the assumed vehicle at 0 A, and its share
had gone to another. The benchmark now leaves a charger vacant for 30 s, and has no departure within 20 s of an arrival.

Its first utilization was that of the current before the outage. That counted a vacant charger as a loss, and gave native depots 95 to 96% where they lost nothing.
Its first 25 s after the last repair, and then 40 s, were too short for OCPP depots to converge: two moves of current take two settle times and an increase interval.

Those assumed vehicles are why OCPP depots reach 97 to 98% and not 100%, after three departures whose chargers stay vacant. Answering the stop from the site's memory would avoid them, and would lose
billing messages in a crash.

## Not built

- **Readings on the LAN.** Offline, a metered circuit counts its worst case. That stops a vehicle in 20 of 200 schedules of `TestKnownFaultOfAMeterInAnOutage`. A listener with a token is the small part. These rules are missing, and none has been simulated:
  - A successor learns from the store's readings that a limit ends with one (S17). After a crash in an outage it would have none, and would need the unknown shares of a restore.
  - A load above `max_base_load_amps` must outlast takeovers. The site would have to keep that maximum, and hand it to the store before a stored reading replaces its own.
  - Readings are ordered, dated and deleted by their revisions. When the link returns, a delayed low one must not replace a later high one from the LAN.
  - D4 fits an offline lease beside the worst case, so it would refuse all that a reading frees under a limit below the rating.
  - The store converts watts, checks exports and sequences, and repeats a slow meter's reading. The site would need the same code.
