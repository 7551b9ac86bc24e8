# `BulkWriter` sent a write again after its call had ended

- **Found by** the independent test of the clients and connectors, run by a model.
- **How it showed:** A call that set 100 A timed out behind a proxy's 503. The caller then saved 10 A, and 1.5 s later the writer sent the 100 A again.
- **Cause:** A bulk request retried its whole body until all of its callers had left.
- **Fix:** The first caller that leaves cancels the request, and waits for its end. The others go on singly, with their keys.
- **Not taken:** One attempt for each bulk request. Every slow answer or failover would then turn up to 500 writes into single requests.
- **The same mistake elsewhere:** `ChangeBilling` has no key, but was retried and hedged. It now makes one attempt, and reports an unknown outcome.
- **Tests:** `TestBulkWriterSendsNoWriteAfterItsCallHasEnded`, `TestBillingChangeIsNotRepeatedAfterALostReply` and the script `clients-bulk-writer-repeats-ended-call`.
- **Cost:** One caller's timeout makes the other writes of its request single ones.
