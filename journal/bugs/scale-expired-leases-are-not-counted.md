# Every lease expired, and the metric stayed at 0

Found by the independent test at scale, run by a model.

**How it showed.** After the stores had been paused for 36 s, `controller_lease_expiries_total` counted 0 of 40 expiries. On separate machines it counted 19 of 600,750, so `AmpgrantLeaseExpiries` did not fire.

**Cause.** The ledger counted an expiry when it released the current, which needs a confirmation (S6). After an outage, a renewal or a takeover came first.

**Fix.** The count has left the ledger, whose release is unchanged. Each charger's state has the end of the lease that it has acknowledged, which is checked at its next `Status` or when its exposure falls.
A new owner counts a charger that it finds at its fallback, below its stored target and without a reboot. A count is published only after a later confirmation, so one that the successor makes is not made twice.

**Rejected.** Counting by the owner's clock alone. A controller that is cut off from the store would report every lease of depots that another has long renewed.

**Tests.** `TestEachExpiredLeaseIsCountedOnce`. On real processes the count equalled the chargers' own, 40 of 40, with paused stores, with paused controllers and with OCPP chargers.

**Cost.** 8 bytes for each charger. The metric rises when the outage ends, and other alerts cover the outage itself. A charger that was cut to its fallback just before a takeover can count too, if the store lacks that cut.
