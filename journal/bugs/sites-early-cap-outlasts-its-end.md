# An offline site never ended a cap that had overtaken a large update

- **Case:** `sites-early-cap-outlasts-its-end`
- **Found by:** the independent test of sites, run by a model. The [early updates](../early-updates.md) had introduced it, and no release has it.
- **How it showed:** The uplink failed behind a cap of 0 A for 8 s, and all vehicles were still stopped 60 s after its end.
- **Cause:** An early cap had no schedule, and lasted until its update arrived.
- **Fix:** It keeps its schedule, and an offline site judges it like its stored rules. The lowest cap of a scope no longer stands for one that outlasts it or has another daily window. Giving it the latest end of those would have held the lowest value for too long.
- **Tests:** `TestOfflineSiteEndsItsEarlyCaps`, `TestAnEarlyUpdateHasTheCapsThatOutlastALowerOne`
- **Cost:** An early update can have several caps for a scope.
