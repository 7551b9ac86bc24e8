# A topology write that is held after a restore delays a safety batch

- **Case:** `fixes15-held-topology-write-delays-safety-batch`, found by the independent test of [the fix that holds such writes](drain-precedes-report.md), run by a model. No release had it.
- **Symptom:** An admin's safety batch of over 4 KiB took 5.1 s.
- **Cause:** The held write kept the slot in which its body was decoded.
- **Fix:** It releases that slot before it waits.
- **Test:** `TestDelayedDrainHoldsNoDecoder`.
- **Cost:** The CSV of such a write is parsed outside a slot.
