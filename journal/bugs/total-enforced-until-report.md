# A total read `enforced` until its owner's report of an excess was saved

- **Found by:** a review of the known faults, run by a model.
- **How it showed:** After a charger's overdraw, or a jump of the store's clock that made a step late, a total stayed `enforced` or `secured` for as long as the depot's write took.
- **Cause:** Only the store judged a total, and an owner's answer on one was always positive.
- **Fix:** An owner withdraws its answer while the store lacks a report that either event has taken above the budget.
- **Test:** `TestTotalIsWithdrawnBeforeTheReportOfAnOverdrawOrJumpIsSaved`. It was not run on real processes.
- **Cost:** A total that has room for the excess is withdrawn for one commit too.
