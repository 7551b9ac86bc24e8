# An empty `--depot` removes all other depots, and an empty `--prefix` prunes the tier

- **Case:** `clients-empty-depot-flag-removes-fleet`, found by the independent test of the clients, run by a model.
- **Symptom:** An unset shell variable removed 2 of 3 depots, with exit code 0.
- **Cause:** Commands tested the value of a flag, and not whether it was given.
- **Fix:** The root command refuses an empty value of any flag or argument. Only `--reason` and the lists of nodes of `init` are exempt.
- **Test:** `TestEveryFlagRefusesAnEmptyValue`, `TestOnlyAmbiguousArgumentsAreRefused`.
- **Cost:** A script must omit a flag that it used to leave empty.
