# Unpaced entries and history filled the queues between zones

- **Cases:** `load-history-delays-cuts-from-other-zone`, and `load-batch-delays-cuts-in-slow-zone`, which had [a first fix](load-batch-delays-cuts-in-slow-zone.md)
- **Found by:** a model that traced the marginal runs of the second case, with `ss -ti` every 0.3 s.
- **How it showed:** Behind 4 Mbit/s and a queue of 1.5 s, the slowest cut took 2.66, 1.09 and 0.76 s in three runs. With all zones at 2 Mbit/s, it took 1.19 and 1.12 s.
- **Cause:** An entry that was not committed yet bypassed the window, whatever its size. A batch of the audit trail put 417 kB into one socket, although the near follower committed it a moment later.
  The batches on their way to the record leader had no window either. A safety write meets such a queue two or three times: as an entry, as its answer, and as a grant.
- **Fix:** Nothing bypasses the window. The control log's uncommitted entries get 32 KiB more, and every stream to the record leader is paced.
- **Tests:** `TestAWidenedWindowBoundsALargeMessage`. Only the first case shows the pacing of the record store's streams.
- **Cost:** After a pause, a large entry needs a few round trips to open the window of a distant peer. At 70 ms and 1% loss with 4,000 offered changes/s, two runs saved 3,019 and 3,238 a second before the first step below, and 2,503 and 3,365 after it.

The slowest cut of the first case, on four shared cores:

| With | Runs |
|---|---|
| The bypass | 1.19 and 1.12 s |
| 32 KiB more for both logs | 0.79 s, with fewer batches saved |
| And the streams to the record leader paced | 1.02 s |
| **And 32 KiB more only for the control log** | 0.75 and 0.75 s |
| 16 KiB instead | 0.88 and 0.82 s |

With the fix, three more runs had 0.77 to 0.82 s, and three of the second case 0.64 to 0.99 s.

| `chaos --scale 0.03 --rate 500 --meters --zone-rate 4` with | Result |
|---|---|
| 70 ms, 0.1% loss and 2 ms between the near zones, seed 71, after the first step | 16 faults, no violation |
| 40 ms, 0.5% loss and 5 ms, seed 72, beside two other clusters | 14 faults. After the eighth, a one-way partition of the leader, changes took 1.3 s |
| Its first 105 s again, side by side with the bypass | No violation. That fault had 0.77 s, and 0.55 s with the bypass |

## What remains

- The slowest cuts of the second case now wait for the applier, which took 0.6 to 0.9 s for 100,000 new rules while three stores shared four cores. One run beside a compiler had 1.32 s. See [large work](../large-work.md#what-remains).
- From a backlog of 3 s, both followers send the facts that the leader is sending. Their batches fail their conditions only after they are replicated. A follower that abstained while the cursors advance was not built: it would also stop helping a leader whose own replica is slow, and that needs a run at full size.
- With a queue of only 100 ms, as in `load-one-token-crowds-out-its-tier`, the windows still overflow it. Each connection then loses packets, and one whose retransmission is lost too backs off. We saw such backoffs, and take them for that case's one write of 1.55 s, which did not recur.
