# An early cap selected depots by their labels from before a waiting edit

- **Case:** `sites-cut-by-new-label-waits-for-edit`
- **Found by:** the independent test of sites, run by a model.
- **How it showed:** Behind a large batch, a cap for a depot's new label took 17 s, and one for its former label stopped the depot for that long.
- **Cause:** The [early update](../early-updates.md) of an edit had nothing of the edit.
- **Fix:** It has the new labels and time zone, by which the owner judges later caps. A cap on a circuit that the edit adds or renames still waits for it, and is a known fault.
- **Tests:** `TestEarlyCapSelectsADepotByTheLabelsOfAWaitingEdit`
- **Cost:** One small message for each edit that has to wait.
