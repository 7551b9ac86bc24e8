# TLS resumption across gateways, and handshake admission

## Problem

When gateways die, 20,000 chargers reconnect to the others and should hold a fresh grant within 2 s.
A full handshake costs a gateway about 0.65 ms, 13 core-seconds in all. Worse, every handshake is a
runnable goroutine and Go's scheduler has no priorities: in the first design (`21756c5`), a safety cut
to a charger that was already connected took about 500 ms at p99 during a storm.

## Roofline

Go's primitives on the same machine, measured while it was busy: 137 µs for an X25519 key pair and
shared secret, 34 µs for an Ed25519 signature, 61 µs to verify one. A bare TCP connect costs 72 to 79 µs.

| Handshake | Work | Floor |
|---|---|---|
| Full | TCP, X25519, one signature, two verifications | 370 µs |
| Resumed | TCP, X25519 | 210 µs |

`crypto/tls` resumes only with a fresh key exchange, so X25519 stays.

## Design

**Tickets.** Go's default ticket keys are random for each process, which is useless when the process
has died. Keys in the store would make reconnects depend on the store. Instead all gateways hold one
secret, and each day's key is an HMAC of the date. A gateway accepts the past seven days, which is the
longest life of a ticket, and tomorrow, for a peer whose clock is ahead. A wrong clock only causes
full handshakes.

The ticket carries the certificate. On resumption `crypto/tls` checks again that it has not expired
and that its chain ends at a trusted CA, and runs `VerifyConnection`. The charger id and device id
are thus the same as after a full handshake; a test resumes at a second gateway and compares them.

Rotation limits the use of each key, but does not protect against theft of the secret. A thief could
pose as any charger, as the gateway key stored beside it already allows. Recorded traffic stays secret.

**Admission.** A handshake needs one of `GOMAXPROCS` − 1 permits while it computes, and returns it while it
waits for the charger. We rejected a bound on handshakes in progress without building it: over
cellular links thousands must be in progress at once, and silent clients could fill it. New handshakes
queue behind those that have begun.

## Measurements

The benchmark and machine of [gateway-io.md](gateway-io.md): 10,000 chargers, 3,000 at a time,
reconnect to one newly started gateway with four processors. Load averages were 37 to 76.

| Variant | CPU for each connection, µs | All attached, s | Safety cut meanwhile, p99, ms | RSS afterwards, KiB |
|---|---|---|---|---|
| Neither, goroutines (`21756c5`) | 667, 659, 643 | 1.7, 1.9, 2.1 | 513, 462, 673 | 31, 31, 29 |
| Admission only | 705 | 3.6 | 169 | 15 |
| Tickets only | 506 | 1.9 | 224 | 22 |
| Both (`2fa17aa`) | 580, 535, 581 | 1.7, 2.0, 2.3 | 65, 53, 101 | 21, 19, 19 |

On a quieter machine, variants with both took 1.4 to 1.6 s and 480 to 560 µs. In the storm each
surviving gateway receives about 5,000 chargers, half of this load.

We keep both. Admission makes a storm no faster; it gives up a quarter of the processors to keep cuts
flowing, and tickets win that time back. With eight processors and four permits, cuts took 7 to 32 ms.

## Wrong guess

We expected resumption to cut a handshake to a third. It saves about 20%, close to the 156 µs of
signatures that it removes, and a resumed handshake still costs 2.5 times its floor. In its profile,
X25519 is 23%, system calls 19%, garbage collection 15%, page faults of the growing heap 8% and the
ticket, whose certificate is parsed again, 8%. The rest is mostly the key schedule and allocation in
`crypto/tls`.

## Limit

`crypto/tls` issues a ticket only during a handshake. A charger that has stayed connected for more than
seven days pays a full one.
