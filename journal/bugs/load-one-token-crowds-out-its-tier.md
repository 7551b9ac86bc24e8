# One token's single writes crowded out the others of its tier

- **Case:** `load-one-token-crowds-out-its-tier`
- **Found by:** a model that compared the promises with the [journal](../load-shedding.md).
- **How it showed:** Beside one operator's flood on 1,500 connections, 26 of another's 34 writes got 429 or took over 1 s.
- **Cause:** The api node's limits and the store's queue were for a whole tier.
- **Fix:** A token with at most a quarter of its tier's mean in flight passes the node's limits, and the store lets it overtake a queue in which it has as few. However many such tokens there are, they add at most a third to a node's writes in flight.
  The first part alone left 12 of 20 writes refused, by the store. With both, none was in three runs, but one of 64 took 1.55 s. The api node first marked the writes that may overtake, which did nothing for a token at another node.
- **Tests:** `TestOneTokensFloodGetsNoOtherOfItsTierRefused`, `TestFullLaneAdmitsAnotherToken`, `TestNoWriteOvertakesAnEarlierOneOfItsToken`, `TestOneTokensFloodDelaysNoOtherToken`
- **Cost:** Two counters by token for each write at the api node, and two at the store for each that waits there.
