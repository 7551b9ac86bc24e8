# A restart just after a 1.6 start lost its driver

- **Found by** a model, in a rerun of the control of `tools4-upgrade-prevents-resume`, which failed in 2 of 3 runs.
- **How it showed:** After a restart of the cluster 7 s into a transaction, a later pause was not resumed.
- **Cause:** The handover has the id token only with the transaction id, and the reply that assigns that id caused no status.
- **Fix and cost:** It does now, which is one more status for each transaction.
- **Test:** `TestHandoverHasTheDriverOnceTheTransactionHasItsID`.
