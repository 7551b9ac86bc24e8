# A second restore brought back chargers that had drained before its backup

- **Case:** `tools3-second-restore-undoes-removal`, found by the third independent test of the tools, run by a model.
- **Symptom:** An older backup was restored by mistake, and then the current one. Two dismantled chargers counted at 16 A each, and kept a vehicle at 0 A.
- **Cause:** The report on the first restore's epoch had the ceilings that this restore had assumed, and the second took them for lost chargers.
- **Fix:** Such a report adds no charger that the state remembers as removed, if a confirmed epoch of that depot, or of every depot, is reported. No limit rises in an unconfirmed epoch, so those reports have any current that it got later.
- **Test:** `TestAbandonedRestoreBringsBackNoDrainedCharger`.
- **Cost:** Without such reports, or after about 50,000 further removals, the charger still counts until it is isolated.
- **Rejected:** Ignoring every unknown charger of an unconfirmed epoch. If the first backup was the newer one, that may be the only report of it.
