# A charger whose id has a space could not be retired

Case: `operator-charger-id-with-space-cannot-be-retired`. Found by the independent test of the operator's tools, run by a model.

`topology retire`, `isolate`, `reset` and `password delete` got 422 for `RDAM 123`. The cause, the fix and the tests are those of [the personal token](operator-personal-token-cannot-be-revoked.md).
