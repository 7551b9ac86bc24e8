# Credentials: two CAs, roles instead of host names, no ML-KEM

## Problem

Every link needs mutual TLS. A charger sits in a yard where anyone can open it, so its credential must
not work as a node's. When a gateway fails, up to 20,000 chargers shake hands within seconds, so each
handshake must be cheap, and a session from one gateway must resume at another.

## Options

**One CA or two.** With one CA, only the role field separates chargers from nodes, and the key that
provisions chargers (which a factory and every simulator hold) could issue a store's certificate. An
intermediate CA for chargers would fix that at the cost of a second signature check per handshake. Two
self-signed CAs fix it for free. `pki.GetPeer` also ties each role to its CA, so a listener that
trusts both still refuses a node role signed by the charger CA.

**Host names or roles.** Host names in certificates need a reissue whenever an address changes, and
Go keys its session cache by server name, so a charger would not offer one gateway's ticket to another.
Skipping verification and checking by hand is easy to get wrong on resumption. Instead every node's
certificate has the DNS name `<role>.ampgrant`, and clients verify that name with the standard code.

**Key exchange.** Go's default is the hybrid X25519MLKEM768. CPU of both ends together, including the
loopback sockets, in three runs of
`go test ./internal/pki -run - -bench Handshake -cpu 1 -benchtime 500x` on an AMD EPYC:

| Key exchange | Full handshake | Resumed |
|---|---|---|
| X25519MLKEM768 | 1.51 to 1.54 ms | 0.92 to 1.07 ms |
| X25519 | 1.13 to 1.17 ms | 0.69 to 0.73 ms |

## Choice

Two CAs, role names, Ed25519 and X25519. Dropping ML-KEM saves a quarter of a full handshake. It gives
up secrecy against a future quantum computer, for traffic that consists of current limits.

Resumption saves less than expected, under 40%. `crypto/tls` resumes only with a fresh key exchange,
and in a profile the four X25519 multiplications were 42% of a resumed connection and system calls 22%.
Chargers may therefore also use P-256 ([storm.md](storm.md)).
