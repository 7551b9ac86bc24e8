# Assumptions about libraries, and the caveats in the docs

A model that wrote none of the code read it against the sources of raft 3.7.0, etcd's `wal` 3.7.4, gRPC 1.85 and
Go 1.26, and then reread every caveat in the docs.
The simulations and the chaos runs had found none of these faults.

## Mismatches

Each has a test that failed before its fix.

| Assumed | Actual | Effect | Fix |
|---|---|---|---|
| Every `ReadIndex` of a leader ends, or the leader steps down. | Its quorum is counted only when a heartbeat is answered, and not after a configuration change. | Removing the last follower during a read hung that round and so all later ones. Nothing would be confirmed, and every lease would expire. | The round is submitted again after each change. |
| A WAL error without an `Errno` is corruption. | `wal.Open` returns its own `ErrLocked`. | A lock on a segment, such as that of a running store whose `lock` file was deleted, moved an intact log aside. | The node exits. |
| `wal.Repair` fails only on corruption. | It first copies the 64 MB segment, and returns only `false`. | A torn write on a full disk discarded the log. After a power loss that can hit a majority. | The node exits and says how much space it needs. |
| What `ReadAll` returns is durable. | After a kill it may be in the page cache only, and opening a WAL does not sync it. | `Load` deleted the previous checkpoint, so a power loss just then could leave none. | Open, sync, then delete. The test covers the order; no test cuts the power there. |

One more is in the contract only. The docs asked chargers for a "monotonic" clock. On Linux that clock, and Go's
`time.Since`, stop during suspend, so a resumed charger would keep a lease that its owner has given away. The protocol
and `pkg/charger` now demand a clock that counts through suspend, or a fallback and a new boot id. The simulator still
uses Go's clock; its chargers suspend only together with their host.

## Assumptions that held

These were checked by reading, unless a test is named.

| Library | Assumption | Why it holds |
|---|---|---|
| raft | With `AsyncStorageWrites`, responses follow the writes before them. | They wait for the next write, or for the one in progress. A commit index alone needs no sync. |
| raft | A configuration may be applied when its entry is queued. | Only stable, committed entries are handed out, in the same call that would restore a snapshot. `hup` refuses to campaign while one is unapplied. |
| raft | Empty appends may be dropped. | That is message loss. Each heartbeat answer causes another while a follower is behind or probed, and heartbeats carry the commit index. |
| raft | A read reflects all earlier commits. | `ReadOnlySafe`; reads start only after an entry of the leader's term is applied, and wait for the state machine. |
| raft | A follower that never ticks can still vote. | With `CheckQuorum` it would refuse for ever; `ForgetLeader` ends that. |
| raft | A snapshot transfer always ends the paused state. | Every `MsgSnap` gets a `ReportSnapshot`, and a stalled transfer times out. |
| wal | Every write is synced. | `Save` skips the sync when only the commit index changed; `writeLog` evaluates the same `MustSync` and calls `Sync`. |
| wal | A torn tail loses only unacknowledged data. | Entries precede the hard state, and `loadLog` derives a lost term from them. Damage that looks like a torn tail is an old disk, which the mark detects. |
| gRPC | Messages and buffers can be reused. | The codec encodes inside `Send`, no stats handler or trace keeps the message, and `UnmarshalVT` copies before the buffer is freed. |
| gRPC | A stuck peer blocks only its own sender. | Each stream has a sending goroutine behind a bounded queue, and a cancelled stream unblocks `Send`. |
| gRPC | Keepalives work through the socket wrapper. | The server permits a ping every 5 s and clients send one every 10 s. `TCP_USER_TIMEOUT` is set on the connection under the wrapper. |
| TLS | Resumption checks the peer. | It checks the leaf's expiry and the stored chain against `ClientCAs`, and calls `VerifyConnection`. |
| TLS | `Read` resumes after `EAGAIN`. | A temporary error is not made permanent, and partial records and handshake messages stay buffered. The gateway reads once after the handshake for frames that it buffered. |
| TLS | A key update cannot block or flood the reader. | Its answer is written under the connection's mutex, a failure surfaces at the next write, and 16 without data close the connection. |
| Linux | Raw non-blocking calls need no `EINTR` retry, and `SIGPIPE` is harmless. | `TestSignalsNeitherInterruptCallsNorEndTheProcess` sends 20,000 signals to the calling thread. |
| Go | An owner's clock may stop during suspend. | Leases run on the charger's clock. A stopped clock only holds reservations longer, and confirms no anchor. |

## Caveats

| Caveat | Decision |
|---|---|
| A long store outage, then a lowered cap | **A wrong result, fixed.** Leases expired only in the 100 ms timer scan. In the first step after the outage, a grant of 15 A to a charger that had fallen from 20 to 6 A passed for a cut, and raised a circuit from 26 to 35 A under a cap of 30 A that was not yet enforced. Expiry now precedes every grant. For the 0.6 s between a charger's expiry and the end of the owner's hold, only a `Status` can tell; by the protocol's definition the exposure is still the old limit then. |
| `PUT /v1/topology` removes omitted depots | Fixed: 409 without `allow_removal=true`. |
| A runtime directory on a disk | Fixed: `store` refuses it. The boot id already voided a mark after a reboot, but not after a rollback of a volume within one boot. Ignoring such a mark was rejected, because the mistake would show only in an outage. |
| Idempotency keys are kept by count | A late repeat could undo a newer safety rule. Keys of safety and admin tokens now have a second table, which routine writes cannot displace. Retention by age was rejected: memory would grow with the rate. |
| One client can hold all connections | Fixed: the last 500 are for addresses with at most 16. A flat limit for each address would have throttled proxies. |
| A cut-off api node honors revoked tokens | Depot queries now get 503 if the owner still reaches the store. Refusing whenever the store is unreachable was rejected: status matters most in an outage, and nothing can be revoked then. |
| A restore misses later topology changes and revives tokens | Not fixable from the copy. Revoking all tokens would lock out safety writers during a recovery. The command now lists the valid tokens and warns about the topology; the procedure is in `docs/cli.md`. |
| No certificate revocation | Unchanged. Retiring a device locks out a charger's key. A list for node keys needs distribution to every role, which is no small change. It is stated in `docs/credentials.md`. |

## Two tests that their authors changed

**The S6 test and `RecordLimit` (1582186).** `RecordLimit` is safe with a deposed owner. It acts only on a `Status` of
the owner's own epoch, which precedes the charger's answer to a successor's fence, so it is no different from an
acknowledged cut. The changed test still catches an expiry that is judged by the current time. But nothing tested the
fault that the commit fixed, a report from a later epoch, or the ledger method. These three tests were added, and the
first of them found the expiry fault above.

**Chaos's recovery check.** Judging each charger by itself is right, and so is waiting for the generator's backlog
within the same 60 s. But the check accepted any connected charger whose limit equalled its target, and an unresponsive
charger's target is at most what it holds. A charger stuck at its fallback therefore counted as recovered. It must now
be responsive, under an owner that the store confirms.
