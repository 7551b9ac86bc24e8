# Climbing out of a reconnect storm

## Problem

With no controller running, gateways closed every connection after 2 s although no gateway was better: 6,000 chargers made 5,800 handshakes a second.
Handshakes then starved the controllers, which looked like a reason to shed more. With servers and simulators on 8 cores, 120,000 chargers had not connected after 3 minutes.

## When to send a charger away

| Option | Result |
|---|---|
| Shed when the directory names an owner whose claim is missing (before) | The store keeps a dead owner while it has no successor, so all gateways shed for ever |
| The leader lists the live controllers with each directory update. Shed only if the owner is live, reaches some gateway and has no stream here | **Chosen.** No handshake in the outage, native or OCPP. The gateways use 0.17 cores instead of 3.7 |
| Without the store: refuse all connections | Not built. Every recovery would start with a storm, and OCPP chargers would lose their CSMS at once |
| Without the store: ask the other gateways | Not built. A restarted gateway knows none, and a gateway that is cut off reaches none |
| Without the store: send each device away once, and keep it when it returns | **Chosen.** It needs nothing of the firmware. It costs one handshake for each gateway and one more: 472 a second from 10 to 35 s, against 3,900 |

A retry delay in `Close` cannot end the loop by itself. Old firmware ignores it, and telling it costs the handshake that it should save.
So a gateway that refuses chargers explains itself 20 times a second, and closes the other connections at once.

## The rate of handshakes

Threads of low priority were rejected without a run: a descheduled thread holds one of Go's processors, and so stalls the garbage collector.
The rate instead follows the round trip of the controllers' pings, which includes every queue that a grant meets.

All runs have 120,000 chargers, 12 gateways and 12 simulators on a busy, shared machine. Each is one run.

| Variant | CPUs | Result |
|---|---|---|
| Three handshakes at a time in each gateway (before) | 8 for everything | Not connected after 180 s |
| Paced, with a floor of 200 a second | 8 for everything | 84,000 connected after 48 s, then a collapse: 28,000 connected and 77,000 expiries after 82 s |
| The floor is 10 a second while all pings queue for over 100 ms | 8 for everything | Connected after 77 s, no expiry |
| The same | 11 for everything | Connected after 48 s, no expiry |
| The same | 6 for the servers, 5 for the simulators | Connected after 45 s, no expiry |

The wrong guess was that a tenth of a core for each gateway is always there. A handshake cost about 3 ms at both ends together, so twelve floors took nearly all 8 cores.
Chargers then missed the answers to their probes, and closed working connections.
The last three rows also have later changes of the controller, so they do not show the floor's gain by itself. Before the second, the test bed stopped listing all chargers five times a second while it waited for them.

## The order of handshakes

A FIFO queue under overload serves the clients that are about to time out, and makes a real client wait for a whole flood. The queue now reads the ClientHello first,
prefers valid tickets, lets source addresses take turns, and takes the newest of each source. crypto/tls shows a ticket only after the key exchange, so the queue finds it itself.
The order is covered by unit tests. No flood was measured on real processes.
