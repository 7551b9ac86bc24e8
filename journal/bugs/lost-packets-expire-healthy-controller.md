# Lost packets between zones expired a healthy controller

- **Found by:** the independent stress test of zones, run by a model.
- **How it showed:** At 20 ms and 1% loss, and at 70 ms, 12 to 30 depots changed their owner without a fault.
- **Cause:** A lost retransmission stalls a TCP connection for over 200 ms, and the timeout was 250 ms and a round trip. A stall of either of two connections sufficed: the session, or that of the member's heartbeats, which the controller then reports as a one-way cut.
- **Fix:** A distant controller whose reports go on is spared for up to 750 ms, and a newly applied confirmation refutes a one-way cut. At 20 ms and 4% loss, 90 s had 5 expiries before and none after, in one run each. The two changes were not measured apart.
- **Not built:** A longer timeout between zones. It would slow every real failover, which reports that end with the requests do not.
- **Tests:** `TestReportsSpareADistantControllerWhoseSessionStalls`, `TestAnAppliedConfirmationRefutesAOneWayCut`
- **Cost:** A distant controller that loses only its session is replaced after 750 ms instead of 270 ms.
