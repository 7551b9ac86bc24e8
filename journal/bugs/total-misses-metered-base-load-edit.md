# A total read `enforced` after an edit had raised a base load beside its readings

- **Found by** the deterministic simulation with late edits, run by a model: 1 of 1,500 schedules that raise a base load.
- **How it showed:** An edit gave a transformer a `max_base_load_amps` of 3 A, above metered panels that may draw 13 A and read 0 A. Until the depot's owner had that edit, a total of 76 A read `enforced` at 79 A.
- **Cause:** The store dropped a depot's report only if an edit raised the worst case, which stayed at 13 A. But the report also rests on the readings. Renaming a metered circuit without chargers ends its reading in the same way.
- **Fix:** From version 6, a depot with readings loses its reports at each edit that raises a circuit's maximum, or takes a circuit's id or parent. No load is added for an offline site, which counts the worst case already.
- **Test:** `TestEditThatRaisesOnlyAMeteredBaseLoadWithdrawsATotal`. It was not run on real processes.
- **Cost:** After such an edit, the total is not `enforced` until the owner has reported, which takes one write.
