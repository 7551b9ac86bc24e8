# A blocked driver charged on if the one remote stop was lost

- **Found by** a review of the code, and reproduced on real processes by an independent test, both run by a model.
- **Test:** `gateway-lost-remote-stop-not-repeated` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.
