# One token's single writes crowded out the others of its tier

- **Case:** `load-one-token-crowds-out-its-tier`
- **Found by:** a model that compared the promises with the [journal](../load-shedding.md).
- **How it showed:** Beside one operator's flood on 1,500 connections, 26 of another's 34 writes got 429 or took over 1 s.
- **Cause:** The api node's limits and the store's queue were for a whole tier.
- **Fix:** A token with at most a quarter of its tier's mean in flight passes the node's limits, and its writes enter the store's queue ahead of the others. However many such tokens there are, they add at most a third to the writes in flight.
  The first part alone left 12 of 20 writes refused, by the store. With both, none of 27 was, and the slowest took 0.37 s.
- **Tests:** `TestOneTokensFloodGetsNoOtherOfItsTierRefused`, `TestFullLaneAdmitsAnotherToken`, `TestNoWriteOvertakesAnEarlierOneOfItsToken`, `TestWritesBelowTheirShareOvertakeTheirLane`
- **Cost:** Three counters by token for each write. Each api node judges by its own writes, so a flood at one node still fills the store's queue for the others.
