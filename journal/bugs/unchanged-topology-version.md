# An unchanged `PUT /v1/topology` returns the version of another client's edit

- **Case:** `store-unchanged-topology-returns-foreign-version`, found by the independent test of the store, run by a model.
- **Symptom:** Two bodies got one version, so a later `If-Match` overwrote an edit that its client had never seen.
- **Cause:** An empty difference was sent without the revision that it was computed from.
- **Fix:** Every difference has that condition. After a mismatch the api node reads again, and evaluates `If-Match` against what it has read.
- **Test:** `TestUnchangedTopologyGetsAVersionWithItsOwnContent`.
- **Cost:** An unchanged topology can now get 412 after five concurrent edits in a row, as a changed one could.
