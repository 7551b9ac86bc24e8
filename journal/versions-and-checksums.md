# Versions and state checksums

A member answered a write of an unknown kind with a refusal and carried on, so a rolling upgrade could leave two different states, and nothing
would have shown it.

## The cluster version

| Option | Result |
|---|---|
| A command that raises the version | Writes that reach the log before it are applied with old behaviour, so every new feature needs an answer for that window. |
| Each entry carries the version at which it was proposed | Chosen. The field existed, the first release stops at a value that it does not know, and there is no window. |

## When it rises

| Option | Result |
|---|---|
| As soon as every node supports the next version | The first design. The restart of the last node then ends the way back, before anyone has seen the new release run. |
| At `cluster finalize` | Chosen. The data directory's version, a backup's header and a restore had each used the binary's version, and now follow the cluster's. |

To test it before a next release exists, the test builds one from an overlay of the source. That release moves a rule's reason to another field, so a node that used it
too early would lose the reason at the rollback. A build tag was rejected, because it would leave the hooks in the product.

An outdated node could be refused in the TLS handshake, but then only its peers' logs would say why. It reads the cluster version from the stores instead, and says so itself.

## The exchange

gRPC metadata cannot protect the first release: it ignores the header, and a Raft stream has delivered its messages before any answer arrives. The
versions are therefore TLS application protocols, which cost no round trip. gRPC adds `h2` to both offers, so the handshake with the first release
succeeds and is refused afterwards, which has the advantage that the log names the peer.

With real processes, a new store among old nodes logged the refusal and joined nothing. After all nodes had stopped (2.0 s), a safety cap was
enforced 1.2 s after their start.

## Checksums

| Option | Result |
|---|---|
| A hash that each change updates | Every change of the state has to remember it, and it misses damage that no entry caused. |
| Decode the snapshot and encode it deterministically | Needs a second copy of the state. |
| Hash the snapshot as it is encoded, and sort protobuf maps by the schema | Chosen. New fields are covered by themselves. 54 ms for 600,000 chargers without rules, once a minute, off the apply path. |

A member that differs from a majority discards its data and rejoins. With no majority for either value, all keep serving and count the mismatch:
to stop would turn a suspicion into an outage. A diverged leader can serve for up to one interval.

## The type of a WAL record

etcd's checksum covers a record's data and not its type. Changed from 3 to 2, a hard state (term, vote, commit) reads as an entry (type, term, index)
without data, which replaces the committed one. A checksum of our own would not protect the logs that exist. The contents of the types are
disjoint, however, so each record's content is now checked against its type. A test flips every bit of a log.

## The upgrade under load

`f5d0639` ran three stores, two controllers, two gateways, an api node and a simulator with 1,295 chargers, of which 1,110 were charging. Half of the
depots had fallbacks of 0 A. Four clients wrote new charger caps with retries. After a backup, all servers got SIGTERM and were started with the new
binary, while the old simulator kept running. Stops and ratings come from the simulator's history, and enforced caps from a poll about every 0.13 s.

| Links | From SIGTERM to the start | Acknowledged writes | Lost | Excesses, lease expiries | Stops before the fix | After |
|---|---|---|---|---|---|---|
| No delay | 2.1 s (4.9 s before the fix) | 6,119 | 0 | 0 | 109 | 0 |
| No delay | 9.6 s | 6,026 | 0 | 0 | 95 | 0 |
| Cellular | 9.5 s | 6,100 | 0 | 0 | 99 | 0 |

All chargers were connected again about 2 s after the start. The old CLI worked against the new api. The old binary's backup restored with the new
binary, and then with the old one, each time with every write that preceded it.

A restart of the new build stopped no vehicle, so the stops came from the upgrade. Version 1 stores no enforced revision, and its ceilings add up to
more than a rating. Its successor took each rating for a pending safety cap, and paused the first chargers to reconnect for the ceilings of the others.

| Option | Result |
|---|---|
| Count all caps as enforced when the version rises | Not built: it reports a pending cap as enforced. |
| Pause nobody for some seconds after the upgrade | Not built: it delays a new safety cap. |
| Presume that a cap holds if the stored targets fit it | Chosen. It is still reported as pending, and still withholds increases. A cap that was really pending at the stop may wait a lease for a silent charger. |

The first version failed at a second takeover, as when the controllers start one after the other: the stored targets of the connected chargers
include the shares of the silent ones. Those now count at their fallbacks.
