# A boot that the gateway had given up blocked the charger's outbox

- **Found by** a review of the code, and reproduced on real processes by an independent test, both run by a model.
- **Test:** `gateway-abandoned-boot-blocks-outbox` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.
