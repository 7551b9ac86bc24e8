# Revocation, reload and CA rotation

## The problem

An operator's trial of the first release found that nodes with expired certificates were ready, that 24,000
failed handshakes logged nothing, and that the answer to a leaked node key was a new cluster, which locked out
every charger. Nothing here was chosen by speed, and I measured no alternative.

## Where the revocations live

| Option | Why not |
|---|---|
| A CRL in each credentials directory | It needs the offline authority and a copy to every machine during an emergency, and one missed machine keeps the leak open |
| Short-lived certificates | They need an online CA, and a charger that is offline for longer than their life is locked out |
| A list in the store (chosen) | A node that is cut off from the store learns nothing. It also gets no confirmations, so it can do little |

An entry is the hash of a key, not a serial number. That is already the device id, and no second certificate for the
same key escapes it. `VerifyConnection` also runs for resumed sessions. For open connections, each registers a
callback (`AfterDistrust`), which serves gRPC and chargers alike.

Revoking a running store's key costs a vote, and two such commands cost the quorum that would undo them. Every node
is connected to the leader, so the leader refuses a key that it sees in use, unless the caller insists.

Two consequences that I missed at first:

- Links that were opened before a renewal still carry the old key, so the later revocation would break them all at once
  and the guard would refuse it. A node therefore closes its links to other nodes when its own key changes.
- A gateway's directory holds the ticket secret. With it, anybody can forge a ticket for any charger's public certificate,
  whatever is revoked. Renewing a gateway therefore replaces the secret on all gateways.

## A leaked gateway key and the chargers

Up to v0.4.0 chargers checked no list, so the key passed with them until the CAs were rotated, which takes a visit to each.

| Option | Why not |
|---|---|
| Certificates of a day or two from the store | The CAs have a path length of 0, so it takes a rotation first. The stores would then hold a key that passes as any gateway, and the window is over 24 h, since they must outlast an outage. It is the only option for OCPP, and is used there; see below |
| The store's list in a frame | It is unsigned, so the leaked key could make a charger refuse every honest gateway for good. The store also never sees a gateway's P-256 key |
| A CRL in a frame | The released CAs lack the key usage for it, and a frame has 512 bytes |
| One generation for all gateways | A charger would refuse each gateway that still waits for its files |
| A generation for each name, in every gateway's certificate (chosen) | A charger must reach an honest gateway once, and its firmware must read the list |

The CA signs the list, the handshake delivers it, and one entry covers all earlier keys of that gateway. It is a URI among the alternative names, which needs no OID.
It is behind `--leaked`, because a routine renewal that is installed late, or never, would otherwise cut that gateway off from its chargers.

The leaked ticket secret may have opened connections as any charger, and they look like honest resumed ones. So each connection records the revocations that its gateway knew before it opened the ticket,
and is closed if there has been another. It gets no new standby ticket meanwhile. The state knows each node key's role, so a device's revocation closes nothing.
We tried no other rate than 500 a second. In `bench --scale 0.2` on 8 cores of a busy machine, two gateways closed 6,000 connections and 6,000 standby sessions each within 33 s.
No lease expired, the run verified, and the slowest of 333 safety cuts took 13 ms. We did not time it with 60,000 chargers.

## Short-lived certificates for OCPP

No frame can tell an OCPP charger of a revocation, so the gateway's P-256 certificate now lasts 48 h, and the stores extend it.

| Question | Choice | Rejected |
|---|---|---|
| Which key the stores get | That of the P-256 gateway CA, which no node trusts | An intermediate CA: the path length is 0, and small TLS stacks often take only one certificate. The node CA, for native chargers: a store could then create any node, and the generations end a leak within minutes. |
| What is signed | The certificate from the gateway's files again, with new dates | A signing request: the store would have to decide on host names. |
| Who signs | Any member, until 48 h after its latest entry | Only a leader: a gateway that restarts without a majority would have the expired certificate of its files, so drivers could not be authorized. Any member by its own clock: one that is cut off never learns of the revocation. |
| Which authorities | Those whose gateway CA has a new name, from `init` or a rotation | All: `init renew` of one gateway would end OCPP two days later, because the stores lack the key. The old certificates need a rotation in any case. |

**Cost.** A leaked store key now needs a rotation too, and a charger whose clock is two days ahead cannot connect.

A native charger that reaches only the key's holder still accepts it. With the same scheme for the node CA, every store could create nodes, and any store's leak would need a visit to each charger.
Its clock need not be a wall clock either, so an expiry would prove nothing to it.

## Tokens on a cut-off api node

An api node that is cut off together with the controllers receives the same messages as in a loss of the quorum. So it either trusts its list of tokens without end, or ends status in every long outage.

| Option | Why not |
|---|---|
| Ask the controllers whether the store has a majority (v0.4.0) | It fails if they are on the same side of the partition, for as long as that lasts |
| Count 30 s from the leader's latest message | A paused node reads old messages when it resumes |
| Read the tokens from a majority of the logs | It helps after a power loss, but not with two of three stores down |
| A lease that starts when the node sends its request (chosen) | After 30 s without a quorum, status needs another credential |

That credential is a bearer token that an api node's key signs. A client certificate would not pass a balancer, plain HTTP on loopback, or a browser.
A cut-off node cannot learn of that key's revocation either, but the key can query the cut-off controllers anyway. Gateways' keys are the likeliest to leak, and sign nothing.
Writes need no lease, since the store checks their tokens, so the first cut after an outage waits for none.

The leader keeps the leases in memory. A new one assumes a full lease for each expected api node until that node has renewed, and grants none to a node before it is expected.

## Rotation

My first plan was to cross-sign the new CA with the old one, which needs no change on chargers. The released CAs have a path
length of 0, so no intermediate verifies under them. The three steps (trust, issue, finish) need no intermediate. Throughout
the overlap a gateway shows chargers a certificate from the old CA, the only one that all of them trust. Each generation
of keys has its own directory and is never deleted, and one atomic file records the step.

## P-256

OCPP requires ECDSA or RSA. Moving the whole cluster to P-256 would have made credentials unreadable for the first
release, and would have needed a rotation before any OCPP. Instead there are two more CAs, which `init renew` of a gateway
adds to an old authority. A gateway offers its Ed25519 certificate first.

At first `crypto/tls` made that choice from a list. It also matches the server name, which only the P-256 certificate had, so a native charger that
sent the name it had dialed got a certificate of the wrong CA (`openssl s_client`: verify error 21). Adding the names to the Ed25519 certificate alone would
have needed a renewal of every gateway. The choice now follows the signature schemes only, and new certificates get the names too.

## Reload

Nodes read their files every 500 ms. inotify misses a switched symbolic link, and a signal needs a step that people forget. A
change is installed once two reads agree, because half a list of CAs is valid PEM and would close chargers' connections.
An expired certificate closes no open connection: that would turn a late renewal into a fleet at its fallbacks.
