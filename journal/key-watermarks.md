# Idempotency keys: a table for each tier, and a watermark for each token

## Problem

A late copy of a keyed write must not undo a newer write, but the store cannot remember every key. v0.4.0 had a shared table, two reserved tables that
repeated parts of it, one for readings, the last 100 dropped records of each token, and 32 MiB of hashes of 4 million more. Each layer only postponed the
fault: after them all, a copy without `Ampgrant-Call-Time` was a new write. Its test was expected to fail.

## Options

| Option | Result |
|---|---|
| More hashes, or a Bloom filter | The first postpones the fault again. The second refuses every new key once it is full. |
| Require the call time for every keyed write | Right and simplest, but every `curl` command with a key fails. |
| One queue for each tier, and 428 once it has evicted a key of the token | A script that writes once a day is refused for good after two minutes of another token's peak. |
| A queue for each token | The memory grows with the tokens, and each index must grow and shrink. |
| **One queue for each tier that does not evict a token within its share** | Chosen. |

## Design

A record that reaches the end of its queue is appended again if its token has no more than half the capacity divided by the table's tokens. At most half of a
queue is of that kind, so an eviction always finds a victim, and a write costs at most two appends on average. The index and the snapshots stay as they were, since nothing is overwritten.

An eviction raises the token's watermark. From then on, an unknown key needs a later call time. Without one it gets 428, unless it cannot undo anything or is a cut (`state/latecopies.go`).
`If-None-Match: *` and version 0 are not enough: the rule may have been created and deleted since.

Admins have their own table. They may write operators' rules at any rate, and would otherwise evict the keys of safety tokens.

The table of absent rules stays. It has another job: it lets a script without call times repeat a refused write with its key, unless that would undo a creation and a deletion.
Deleting it either refuses that repeat or lets the copy through, and `store-late-copy-undoes-deletion` checks both.

Old logs must replay to the same results, so the released tables live on in `migrate`, behind the same interface. A test makes 523,000 keyed writes at version 4, and compares their
state and the answers to 5,050 repeats with a digest that v0.4.0 computed.

## Cost

| | v0.4.0 | Now |
|---|---|---|
| Snapshot at the operators' peak, from the capacities | 24 MB of records and up to 34 MB of hashes | 29 MB |
| Snapshot with all tables full | 69 MB | 67 MB |
| Keys that other tokens cannot evict, with 20 operator tokens | 100 | 15,000 |

- A busy client without call times is refused after its first eviction. The load generator was one, and now sends the header.
- A key that is sent again with a new call time after its eviction is a new write. The hashes recognized that for 4 million more writes. It is a new call by its sender, and no copy.
- Records from before version 4 name no token, so their eviction raises no watermark.
