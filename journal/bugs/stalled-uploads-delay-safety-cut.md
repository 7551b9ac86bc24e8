# Stalled uploads of one depot delayed a safety cut in another by 38 s

- **Found by** the independent test of the gateways, run by a model (`gateway-stalled-uploads-delay-safety-cut`).
- **How it showed:** A depot's uplink failed while 64 chargers each sent 40 kB. A charger elsewhere then sent a stop of that size, and its second cut took 38 s.
- **Cause:** Each message over 32 KiB took one of 64 permits for up to 2 minutes. A connection that waited for one was not read, so its reply to a profile waited too.
- **Fix:** Such messages share 64 MiB by their size, so 1,600 of those fit. While any peer waits, a holder that has sent nothing for 500 ms is closed. Its charger repeats the message.
- **Not taken:** Budgeting the bytes as they arrive. Many partial messages could then fill the budget, and none would complete unless a healthy connection is closed.
- **Tests:** `TestStalledMessagesTakeOnlyTheirOwnSizeFromTheBudget`, `TestStalledMessageLosesItsShareToAPeerThatWaits`.
- **Cost:** While the budget is exhausted, a lossy link that pauses for 500 ms loses its connection.
- **What remains:** A fragmented or compressed message counts as 1 MiB. Peers that fill the budget and keep sending slowly needed [another fix](slow-uploads-delay-safety-cut.md).
