# Versions and state checksums

A member answered a write of an unknown kind with a refusal and carried on, so a rolling upgrade could leave two different states, and nothing
would have shown it.

## The cluster version

| Option | Result |
|---|---|
| A command that raises the version | Writes that reach the log before it are applied with old behaviour, so every new feature needs an answer for that window. |
| Each entry carries the version at which it was proposed | Chosen. The field existed, the first release stops at a value that it does not know, and there is no window. |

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
