# A total read `enforced` just after a reading that exceeded it

- **Found by:** a model's review of the known faults.
- **Symptom:** On real processes, a total of 60 A read `enforced` after 9 of 40 acknowledged readings of 80 A.
- **Cause:** Status went by the owner's last report, which follows the reading by a commit.
- **Fix:** Status adds to a depot by how much its highest reading exceeds its reported base load. That gave 0 of 40. Budgets still move only on a report, so no vehicle is cut for it.
- **Test:** `TestTotalIsNotEnforcedAfterAReadingThatExceedsIt`.
- **Cost:** If the reading fits the depot's unused budget, the total can read `blocked` until the report.

A reading that raised the base load only in a sum with other circuits still awaited the report (`store-total-enforced-after-two-readings`).
`computeWorstCaseBaseLoad` adds the highest phases of all circuits, so a total that holds would have read `blocked` for good.
Status now adds up each phase as the owner does (`TestTotalIsNotEnforcedAfterTwoReadingsThatExceedIt`). That costs 16 bytes of memory for each circuit.
