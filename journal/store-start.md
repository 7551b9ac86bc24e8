# Starting all stores in a second

## The problem

After a power loss, a store loads its snapshot, replays its log and [proves its state](state-proof.md) before it serves. With 960,000 daily rules and three stores on four cores, the first
cut took 15.7 s (`load-power-loss-of-all-stores`). The log could be twice the size of the snapshot, and each rule was decoded, encoded again and given a timer.

## What each change gains

Each figure is one run on a shared 32-core AMD EPYC. The proof is unchanged, and so is the checksum's value.

| Change | That case | First write after a cold start of all servers, with 300,000 rules and 15,000 chargers on 11 cores |
|---|---|---|
| None | 15.7 s | 5.3 s at 935a1abd |
| [Rules stay encoded](large-work.md), and each index is built in key order | 4.1 s | 2.8 s |
| Early snapshots; queued audit entries stay encoded; entries are decoded ahead of the applier | 1.6 s | 1.6 to 1.9 s |

Two later changes were timed by `BenchmarkStart`, with 300,000 rules. Reading the rules on four goroutines took the load from 279 to 180 ms, and
searching only rules with labels for maps took the checksum from 113 to 50 ms.

## Early snapshots

A replay takes about 30 ms for each MB, and `peak` writes 2.5 MB a second, so 32 MiB alone take a second.

| Option | Verdict |
|---|---|
| A snapshot whenever the applier has worked for 0.3 s | Not built. A starved store would take more of them, and a live entry costs three times a replayed one. |
| A threshold of 8 MiB for every state | Not built. Ten times the fleet would write 190 MB every 0.7 s. |
| 8 MiB or a quarter of the snapshot, at most every 4 s | Chosen. The earlier threshold still applies to a log that grows faster. |

The price is disk traffic: up to four times the log's, and one snapshot in 4 s. The entries that a leader keeps for a slow follower are as many as before.

## What remains

On an otherwise idle 32-core machine, that cold start then took 0.63 s until the first write, and 1.75 s until the last of 100 cuts, for which the chargers must reconnect. No lease expired.
`restart` took 694, 895 and 984 ms. A traced run had 150 ms for opening the directory, 230 ms for the snapshot, 310 ms for the replay and 80 ms for the proof. So the target has little margin.

In a cold start of everything, the chargers' handshakes share the cores with the stores. A trace of one had 50 ms for opening the directory, 400 to 600 ms for the snapshot,
240 ms for a replay with two takeovers in it, and 150 to 290 ms for each checksum. The record store opens only after the snapshot is loaded, and gates nothing.
