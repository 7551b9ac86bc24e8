# Reviews of changes to tests and checkers

A `Check-change:` trailer marks a commit that changes what a test or checker accepts. This file has the reviews of those commits since the
release cd1c64c, and of those without a trailer that edit a checker or replace lines of a test. Each review was by a model that wrote none of them.
It judged by the diff whether a limit, wait, workload, seed, expected value or exemption is looser, whether the old check was wrong, and whether the new one is as strict.

## 426e36c, and the commits after 1bcfa85 up to 16d1abb

| Commit | What it loosens | Verdict | Repair |
|---|---|---|---|
| d81c5b1 Close the edit schedules' open bugs with the former owners' reports | The simulated admin waits for the former owners' reports before the confirmation. The trailer omits this. | **Excused a real fault.** Only the CLI waited, and `POST /v1/cluster/confirm` did not. Without the wait, 14 of seeds 1 to 8,000 exceed a cap; with it, none. | 16d1abb: the api node waits too. |
| d81c5b1 | The owner's check of an increase skips an OCPP charger that counts at its hardware maximum. | **Too wide.** That is right for the sums (S5), but it also skipped the charger's own cap and the unconfirmed restore (S15). | 16d1abb skips only the sums. |
| d81c5b1 | No report counts for up to 5 s while any depot is unreported. | Sound. An api node ignores only that depot. With the exemption narrowed likewise, 1 of 8,000 seeds fails (7336), by an answer that a real controller would delay until its next confirmation. | |
| 426e36c Stop moving a lower tier's rule to another id | Deletes a test. | Sound. It undoes the tested change too. | 1bcfa85 pins the bug. c83b085 fixes it, with new tests. |
| 1557dc5 Simulate each kind of edit before a takeover or a restore | The new schedules tolerate exceeded caps by pattern. In all schedules, a rule is no cap under ids that no topology has listed. | The patterns could hide other faults, but each had a pinned seed. The exemption is sound, since the product cannot know those ids. | 7043544, 1fb6cd8 and d81c5b1 remove all patterns. |
| 7043544 End no drain while a native charger measures current | A faulty charger that was unreachable or at 0 A moves with its slot. | Sound. No owner could see its draw, and every other one is now checked. | |
| 1fb6cd8 Fix the exceeded caps that the edit schedules found | A refused OCPP device no longer ignores its profiles. An uncontrolled one is placed by a repeated edit. Two scenarios confirm their restore. | Sound. Nothing can limit or count a refused device. `TestUnconfirmedRestoreRaisesNoWorstCaseShare` checks the time before the confirmation. | |
| 0382355 Let running nodes give a restored store what its backup lacks | A test no longer revokes its token before the restore. | Sound. It checks the same restrictions, and a new test requires 401 for a revoked token. | |
| bb60e64 Let the owner hold a retired device's current for a lost replacement | A store test asserts a flag instead of ceilings. No trailer. | Weaker by itself, since the hold moved to the controller without a test there. | 1fb6cd8 adds `TestRetiredDeviceFreesNoCurrentOfALostReplacement`. |
| 0a4d970 Keep an OCPP limit in force throughout the setup | Replaces two tests of the setup. Two open seeds pass by timing, and one gets another symptom. No trailer. | Sound. The clear is now required in every case, and all three seeds still run. | They pass since 1fb6cd8 and d81c5b1. |
| 1aec928 Put the charger of the CSMS's version test into a depot | The setup waits until the gateway has the depot's claim. No trailer. | Accepted, since f4eac4f must not dial the CSMS earlier. A charger that connects before the claim gets OCPP 1.6, and reconnects if the CSMS chooses 2.0.1. | None. No test requires that reconnect. |
| 227047a Qualify no model that lifts its limit offline or under a CSMS's profile | One wait for output becomes two. No trailer. | Sound. The second is for a new experiment. | |
| ca42c1b Let a recovery replace the old cluster at its first use | A write supersedes the old cluster, instead of the confirmation. | Sound. The confirmation is a write too, and a new test covers an unused recovery. | |
| eded528 Keep four promises that the documents or a test contradicted | A password file in a test has a whole hash. No trailer. | Sound. A new test requires the refusal of a partial one. | |
| 55de55f Give a charger whose setup a restore has lost no current of an uncontrolled one | The simulated gateway dials the CSMS again, so that seed 7712392141 passes. No trailer. | Sound. The real gateway does that. | |
| b13f97a Recover every removed depot and foreign slot at the upgrade | For data of f5d0639, the test expects the highest rating instead of the real 40 A. | Sound. It expected no circuit before. That release did not keep the rating, and the README says so. | |
| 74d7d6d Let the cap history claim only what was observed, where the rule applied | Two summaries may name one more charger, with any fields. | Sound. The old answer omitted it, and all else is compared as before. | |
| 4a07413 Keep the first session of the name test alive through a stall | One test's controller timeout is 1 h instead of 1 s. | Sound. Its session sends no heartbeats, and the timeout can no longer satisfy its last assertion. | |
| 43f4747 Pin the controller's known faults as expected failures | Two tests no longer assert the exact wrong result. | Sound. They now expect the failure of the right one. | |
| 16d1abb Fix four more exceeded caps of the edit schedules, and a drain that never ended | No edit changes a parent in a deleted depot, or adds a seventh charger. After repeated edits, a charger with a raised settle time moves once its drain has ended. | The first two are sound. The third is accepted, but wider than its reason: it also applies if the store knew that settle time during the drain. | None. The schedules without lost edits still check that drain. |

These loosen nothing:

- **Replace expected failures by tests that must pass:** 7cd251a, c83b085, d93c554, 769f720, 9d7334a, 39a64ac, 67dc220, 0830ff3, 2e49e5c, ecef228, 1c8059d, 890264b, 7f18afe and 89e19a8.
- **Require more, or the right answer instead of a bug:** 10bbe4c, c6b2ba8, f3811c4, e59c78c, 8f4cd60, d9213fa, d9d3437 and e9e8983.
- **Add mutations, or adapt them to changed code:** 70c920a, c9da509, e5395d1 and 35a5f22.
- **Change only fixtures:** f4eac4f, 2d00011, 78c68e7, e27b9f4, 8a12ee2, 0e36a8d, 5e70dff and eb89723.
- **Pin new failures:** 9eb98b5 and 6a43667.

Every seed that left a file in `test/simulation/testdata` since cd1c64c is in another one, and still runs.
The review did not run the mutations or the deleted scripts of `test/cases`.

## The earlier commits, up to 1bcfa85

Another model reviewed 31 commits: 22 with a trailer, which says "Review: pending", and 9 without. It found 28 sound, including those 9.
Three (4c42c96, 377b108 and f12dffa) dropped seven seeds that had stopped failing without a fix. 10bbe4c runs them again.
The later review read 58e4b1d, 1fff95b, 378cfd4 and 870f102 again, and agrees.
