# An upgrade was finalized without a site node

- **Case:** `operator-finalize-ignores-site-nodes`, found by the independent test of the operator's tools, run by a model. It needs the previous release's binary, so it is not among the scripts.
- **Symptom:** Status read "All nodes are upgraded" beside a site of the previous release. With that site stopped, `cluster finalize` succeeded, and the site then did no work.
- **Cause:** The CLI skipped the sites, and the store checked only the owners of open delegations.
- **Fix:** Status lists sites. Finalization needs every connected site, and one for each depot with `site_node`.
- **Test:** `TestFinalizationNeedsASiteInEachDepotThatHasOne`, `TestFinalizationNamesADepotWhoseSiteDoesNotRun` and `TestUpgradeStatusNamesASiteNodeOfTheEarlierRelease`.
- **Cost:** A depot that has `site_node` before its site is installed blocks a finalization. Status does not list a site that has shut down, so only the refusal names it.
