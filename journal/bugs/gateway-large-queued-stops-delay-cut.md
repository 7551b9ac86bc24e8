# A charger's own large stops delay its safety cuts

Case: `gateway-large-queued-stops-delay-cut`. Found by the independent test of the fixes, run by a model.

**How it showed.** A charger returned with eight queued stops of 0.9 MiB. Every second cut took 4 to 5 s, against 0.05 s with small stops.

**Cause.** After 2 MiB the gateway reads a connection at 128 KiB/s. The reply to a cut was behind a stop, and the next cut waited for that reply.

**Fix.** While a charger has a cut waiting, the delay that a large message has caused is charged to one rate for the whole gateway: 4 MiB/s after a burst of 16 MiB. If that would take longer, the charger waits for its own rate as before.
Small messages keep their own rate, since their delays are at most 250 ms.

**A second cause.** With that fix alone, cuts still took about 1 s in most runs. The session closed a connection that sent over 2 MiB in a second, unless those were old billing messages.
The reader's own burst exceeds that, so three messages of the largest size always did. The reader limits the bytes in both directions, so that bound is removed.

**Not taken.** Borrowing from the connection's later budget. Six cuts in a row would leave a delay of 40 s, in which the replies to renewals time out.
Delaying the result of a large call instead of the next read would keep the socket free, but the session relies on the order of its results and calls.

**Tests.** `TestReplyToACutDoesNotWaitBehindThePeersLargeMessages`, `TestExpeditedPeersExceedTheirOwnRatesByOneSharedRate` and `TestThreeMessagesOfTheLargestSizeInOneSecondEndNoSession`. In six runs of the case, no cut took over 0.07 s.

**Cost.** A charger can keep a cut waiting by rejecting it, and so use the shared rate. Sixteen chargers did so with calls of 1 MB, beside one that got 20 safety cuts. These are single runs on three shared cores:

| | Before | After |
|---|---|---|
| The other charger's cuts: median; slowest | 3; 8 ms | 3; 4 ms |
| The gateway's CPU | 0.33 cores | 0.09 cores |
| Sent by the sixteen | 28.9 MiB/s | 4.1 MiB/s |
| Their connections | 290 | 16 |

The load fell because each closed connection used to return with a new burst.

**What remains.** Chargers that have cuts waiting behind more than that rate share it in turn, so their next cuts can still take up to 8 s (`TestKnownFaultOfManyCutsBehindLargeMessages`).
