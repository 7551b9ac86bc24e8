# Operators' batches got a utility's writes refused

- **Case:** `load-operator-batches-refuse-utility`
- **Found by:** the independent test of load, run by a model. The [write limiter](../write-limiter.md) had introduced it, and no release has it.
- **How it showed:** Between zones, 35 to 40% of a utility's writes got 429 while operators' batches at another api node were saved.
- **Cause:** A node blamed the store's latency on the tier that sent it most single writes.
- **Fix:** The store's replies say whether operators cause half of its routine load or have a large batch under way. The node then limits no utility. Leaving all refusals to the store would miss the queue in the utility's own client.
- **Test:** `TestUtilitiesAreNotRefusedForTheLoadOfOperatorsOnOtherNodes`
- **Cost:** A utility that overloads the cluster together with operators waits instead, until those are shed.
