# Equal notifications of one second reached the CSMS as one

- **Found by** a review of the code, and reproduced on real processes by an independent test, both run by a model.
- **Test:** `gateway-equal-notifications-merged` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.
