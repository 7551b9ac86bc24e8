# Dry runs omitted vehicles that the write stops or resumes

All five cases were found by independent tests, each run by a model: those of the clients, of recorded load and of the dashboard.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `clients-dry-run-misses-stops-under-total` | A total of 110 A over a maximum base load of 120 A showed no change, and stopped three vehicles. | Only an owner's report told the store that a depot has a base load, and a new total has no report. | The previewed demand carries the base load. |
| `record-dry-run-misses-safety-pause` | 32 to 18 A was shown for both, and one vehicle stood for 15 s beside a settling charger. | The preview had only the final allocation. | It also runs `lowerPromptChargers`. Such a vehicle has `paused_first`, and counts as paused. |
| `record-dry-run-misses-stop-after-takeover` | A stop of a vehicle at 7 A showed no change of its target. | Beside a cut-off charger's inherited ceiling, the owner keeps the present limits. The preview did not, so its old target was 0 A too. | It freezes the same circuits, unless the change needs cuts there. |
| `clients-reading-dry-run-shows-no-change` | About 1% of the dry runs of a reading showed nothing. | A saved reading took the previewed one's revision. | The previewed reading always replaces the circuit's. |
| `dashboard-review-omits-paused-vehicles` | Lifting a Stop within `min_pause_seconds` changed no target. | The pause hid the change. | Where the targets are equal now, the preview compares those without the timers. |

**Tests.** `previews.txt` among the reconciler's scenarios, `TestDryRunPredictsATotalBelowTheMaximumBaseLoad` and `TestDryRunCountsAPauseBesideASettlingCharger`.

**Rejected.** Running the owner's own allocation on the snapshot. It reads the live authority, so that would have meant restructuring the code that keeps P1.
Showing 0 A as the new target of a brief pause would have changed the meaning of a documented field.

**Cost.** A preview allocates up to eight times instead of twice. It does not predict the cases in which an owner ends a freeze to admit a vehicle.
