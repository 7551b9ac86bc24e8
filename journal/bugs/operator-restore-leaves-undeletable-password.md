# After a restore, gateways kept passwords that the store lacked

Case: `operator-restore-leaves-undeletable-password`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** After the restore of a backup from before the first password, `password delete` got 404, and the gateway accepted the password.

**Cause.** A table that had never had a password yielded no list, so the gateway kept its last one.

**Fix.** The store sends an empty list with revision 1. A gateway still gets no list that it has already, since 600,000 hashes at each election would load the new leader.

**Test.** `TestGatewayGetsAnEmptyListOfPasswordsAtItsStartAndAfterARestore`.

**Cost.** None.
