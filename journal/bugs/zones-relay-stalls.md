# The zones' packet relay stalled beside the load generator

- **Found by** CI, where `TestCongestedZonesRefuseOperatorWritesAndNoSafetyWrite` lost all 442 leases. The independent test of the limits, run by a model, traced it.
- **Cause:** The relay shared a process with the generator. After a burst of 5xx, 3,125 connections dialed at once, no handshake ended within its second, and packets waited 6 to 15 s behind those goroutines. The stores lost their leader, which caused more 5xx.
- **Fix:** The relay is a child process. Each pool has at most 16 dials to an endpoint in progress, and opens its connections 16 at a time.
- **Starved tests:** That test and `TestBillingBenchmarkLosesNothing` ran beside 15 other clusters, all with the race detector. They now run alone on the normal binary, with the same loads and limits. Two added tests run smaller loads with the detector, and fail on any report of it. At 600 changes/s and 4% loss the smaller one refused no write, so it has 1,200.
- **Tests:** `TestPoolBoundsItsConcurrentHandshakes` and the script `limits-relay-stalls-beside-load-generator`.
- **Cost:** The end-to-end tests take about three minutes longer.
