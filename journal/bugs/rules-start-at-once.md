# Hundreds of thousands of rules that start at once delay safety cuts

- **Found by:** a review of the known faults, made by a model.
- **Symptom:** With 960,000 operator rules that start at one instant, a safety cut took 4.7 and 9.0 s on a busy machine. Without them it took 11 ms.
- **Cause:** One log entry starts them all, and each owner applies that update before any later change (S9).
- **Fix:** [Later](../large-work.md), the store came to copy their bytes, and other depots to overtake the update. Starting them in slices would break the atomic start, and a lower limit of rules would refuse documented use.
- **Test:** `load-rules-start-at-once` passes since.
