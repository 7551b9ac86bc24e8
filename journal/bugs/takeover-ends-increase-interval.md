# A takeover just after an increase ended its interval

- **Cases:** `record3-takeover-ends-increase-interval`
- **Found by:** the third independent test of recorded load, run by a model.
- **How it showed:** The owner was killed as an increase arrived. The next one followed after 2 s instead of 15 s.
- **Cause:** An increase within the ceiling waits for no write, and a successor knew only the stored interval.
- **Fix:** A native charger that answers a fence with more than its stored target starts an interval. The write that accompanies its increase has the interval too.
- **Failed attempts:** The first part alone still failed on real processes, where the target was stored one write before the interval. Applying the second part to OCPP changed the timing of at least five seeds with other open faults, so that they no longer showed them.
- **Test:** `TestTakeoverJustAfterAnIncreaseEndsNoIncreaseInterval`
- **Cost:** A cut that was stored but not delivered before a takeover also starts an interval.
- **Later:** The store could still get a target before its increase, which then waited for a ceiling or for headroom, as every one on OCPP does. The stored target of a charger with an interval is now at most its latest grant, and a successor also compares it with the limit that an OCPP charger has accepted (`TestTakeoverJustAfterAnIncreaseEndsNoIncreaseIntervalOnOCPP`).
- **On a new connection:** An OCPP charger that also reconnects in that takeover reports no limit. Presuming an interval would hold a vehicle that never got the increase at 0 A. But its ceiling has no slack, and so shows the increase. The successor's first grant is at most that ceiling, and starts an interval (the same test). After a recent cut, that bounds the first grant by the limit before the cut (`fixes14-takeover-limits-increase-to-old-ceiling`), unless the reading shows the stored target (`TestTakeoverAfterACutPresumesNoIncreaseIfTheReadingShowsThatCut`).
- **Still open:** If that grant lacks headroom and is no higher than the stored target, it starts no interval (`TestReconnectWithoutHeadroomEndsNoIncreaseInterval` is expected to fail).
