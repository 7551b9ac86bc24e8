# One slow successor throttled the writes of the whole fleet

- **Found:** by a model's run with 600,000 chargers on 16 machines.
- **Symptom:** After a controller froze, the median change of all depots took 4.3 s for six seconds.
- **Cause:** The slowest survivor got half of the depots. Its late steps throttled all single writes of operators, and the api nodes did not refuse what the store held.
- **Fix:** [An expiry divides by idle CPU, and a takeover throttles only batches](../takeover-at-scale.md#a-takeover-on-a-slow-machine). [The api counts the age of held writes](../write-limiter.md#with-600000-chargers).
- **Test:** `TestTakeoverIsDividedByIdleCPU`, `TestLateStepsAreNoLagDuringALargeTakeover`, `TestLateTakeoverThrottlesOnlyOperatorsBatches` and `TestOperatorsAreRefusedWhileTheStoreHoldsOnlyTheirWrites`. No script shows it, since it needs that size.
- **Cost:** For up to 5 s, a saturated successor also gets all single writes for its depots. Operators' batches are throttled for as long as the takeover is late.
