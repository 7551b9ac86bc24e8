# The late copy of a refused write applies if it has no call time

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** A client sends one `DELETE` to two nodes without `Ampgrant-Call-Time`. The first gets 404, and the second deletes a rule that was created since.
- **Cause:** The late copy and a deliberate new attempt with the same key have the same bytes.
- **Fix:** None is possible while a refused write does not use up its key, which is promised. The CLI and the Go client send the header.
- **Test:** None.
- **Cost:** None.

The time at which an api node receives a request cannot replace the header, since the delay may be in the network or in a frozen node's socket. Using up the key would refuse a corrected safety cut; see [client failover](client-failover.md).
