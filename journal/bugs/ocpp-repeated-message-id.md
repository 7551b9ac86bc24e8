# A repeated billing message reused its message id

- **Found by** the independent test of real clients, run by a model. Cases: `clients2-retry-reuses-message-id`.
- **How it showed:** After one `InternalError`, a CSMS that requires unique ids refused 11 repetitions in 90 s, and got no later billing message.
- **Cause:** The gateway repeated its copy with the id of the first attempt. A copy from an earlier connection could also share its id with a call of the rebooted charger, and equal calls with overlong ids shared their replacement.
- **Fix:** Only a call's first transmission has the charger's id. Every other one gets an id from the connection's id and a counter.
- **Tests:** `TestCSMSGetsNoMessageIDTwice`, `TestCopyFromAnEarlierConnectionLeavesItsMessageIDToTheCharger`.
- **Cost:** A CSMS must recognize a duplicate by its content.
