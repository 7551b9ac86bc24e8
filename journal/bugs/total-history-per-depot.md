# A total's history was judged, named and shown by single depots

All three cases were found by tests run by a model: the first by the follow-up of leads, and the others by the independent test of the dashboard.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `suspects-total-history-ignores-ownerless-depot` | One depot read `enforced` for 3 s in which another, without an owner, exceeded the total. | A gap applied only to its own depot. | A query adds the gaps of all the total's depots to each. |
| `dashboard-total-excess-omits-depot` | "Up to 192 A" listed a depot at 70 A instead of 96 A, and three of six chargers. | A falling excess kept its amount but took the later depots. The summary used one depot's record. | The record keeps the depots of its highest amount, and the summary names the chargers of all. |
| `dashboard-limited-token-sees-fleet-sum` | A token of one depot read the fleet's sum. | Only the depots' names were filtered. | Its `excess` is 0, and the text says whether its own depots were above their budgets. |

**Tests.** `TestOneDepotsGapIsAGapOfTheTotalInAllDepots`, `TestExcessOfATotalKeepsTheDepotsOfItsHighestAmount`, `TestSummaryOfATotalNamesTheChargersOfAllItsDepots`,
`TestLimitedTokenSeesNoAmountOfATotalOverOtherDepots`. The 70 A needs a lease to end in the record's first second, which a rerun on real processes did not reach.

**Failed attempt.** The first version also applied the gaps that earlier releases had recorded. That changed histories which may have been exported, and `TestReleasedDataOpensWhole` failed.

**Rejected.** Storing a record for each total when a depot's gap ends. One takeover would write hundreds, and displace real excesses.

**Cost.** Each takeover of one depot is a gap of about 2 s in the whole total. A query for one depot decodes all gaps and spans.
