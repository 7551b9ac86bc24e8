# `topology apply` exits with 3 after it has saved some parts

- **Case:** `clients-partial-topology-exits-as-refused`, found by the independent test of the clients, run by a model.
- **Symptom:** The code for "nothing changed" followed 1 of 9 saved parts.
- **Cause:** The error wrapped the 412, by which it was classified.
- **Fix:** A refusal after a saved step exits with 1, also in `cluster replace`.
- **Test:** `TestRefusalAfterAPartialChangeIsAFailure`.
- **Cost:** None.
