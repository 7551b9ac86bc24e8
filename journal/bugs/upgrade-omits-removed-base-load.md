# After the upgrade, a total omits the base load of a depot that cd1c64c has removed

- **Case:** `tools2-upgrade-omits-removed-base-load`, found by the second independent test of the tools, run by a model.
- **Symptom:** 124 A on an `enforced` total of 100 A, without end.
- **Cause:** A removed depot counts for at most its last report, and cd1c64c had stored that without the base load.
- **Fix:** The upgrade forgets those reports, so the depot counts at its ceilings and its base load.
- **Test:** `TestUpgradeAddsTheBaseLoadOfARemovedDepotToItsReport`.
- **Cost:** None.
