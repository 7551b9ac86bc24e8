# A first `dev` run that was killed early left a directory that no run accepts

- **Found by:** the independent test of recovery, run by a model.
- **Symptom:** After a kill within about 0.1 s, the next run refused `nodes` as not empty, in 4 of 4 runs.
- **Cause:** Only `layout.json` marks a cluster, and it is written after the credentials.
- **Fix:** A marker file covers that time, and the next run then creates `nodes` again. All four start. To delete `nodes` whenever the layout is missing could destroy a cluster that has run.
- **Test:** `TestFirstRunThatEndedBeforeItsLayoutIsRepeated`.
- **Cost:** None.
