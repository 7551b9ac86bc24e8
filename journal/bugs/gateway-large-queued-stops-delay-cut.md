# A charger's own large stops delay its safety cuts

Case: `gateway-large-queued-stops-delay-cut`, which is open. Found by the independent test of the fixes, run by a model.

**How it shows.** A charger returns with eight queued stops of 0.9 MiB. Every second cut takes 4 to 5 s, against 0.05 s with small stops.

**Cause.** After 2 MiB the gateway reads a connection at 128 KiB/s. The reply to a cut is behind a stop, and the next cut waits for that reply.

**Fix to try.** Let a connection that owes the reply to a cut borrow one message from its later budget. That budget protects the other chargers, so the change needs their figures.
