# A second restore brought back chargers that had drained before its backup

- **Case:** `tools3-second-restore-undoes-removal`, found by the third independent test of the tools, run by a model.
- **Symptom:** An older backup was restored by mistake, and then the current one. Two dismantled chargers counted at 16 A each, and kept a vehicle at 0 A.
- **Cause:** The report on the first restore's epoch had the ceilings that this restore had assumed, and the second took them for lost chargers.
- **Fix:** Such a report adds no charger that the state remembers as removed, if a confirmed epoch of that depot is reported. No limit rises in an unconfirmed epoch, so that report has any current that it got later.
- **Test:** `TestAbandonedRestoreBringsBackNoDrainedCharger`.
- **Cost:** Without such a report, as for a removed depot, or after about 50,000 further removals, the charger still counts until it is isolated.
- **Rejected:** Ignoring every unknown charger of an unconfirmed epoch. If the first backup was the newer one, that may be the only report of it.
- **Undone:** Accepting the reports of all other depots instead. That dropped the only report of a charger which was reinstalled in a later depot, and gave 48 A under an `enforced` total of 32 A (`fixes6-second-restore-drops-reinstalled-charger`).
- **Why a removed depot stays open:** If that reinstalled charger is offline and its controller is lost, the report on the first restore is the only sign of it, and counting it is the safe choice. `TestAbandonedRestoreBringsBackNoDrainedDepot` is expected to fail.
- **Tried and dropped:** Each report stated its depot's edit revision, and one from before the newer backup added no charger that this backup had seen drain. That passed the test. But it also dropped a depot that was reinstalled after both backups,
  whose controller was lost and whose charger held 16 A in the first restore (`TestAbandonedRestoreKeepsADepotThatWasReinstalledAfterBothBackups`). If such a charger is offline throughout, its report equals that of a dismantled one, so no rule can be right for both.
