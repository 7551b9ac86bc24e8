# A stop with the id -1 ended another connector's session

- **Found by** an independent test of the gateways' fixes on real processes, run by a model (`gateway-provisional-stop-ends-other-connector`). It was a regression of [an earlier fix](ocpp-register-counts-any-value.md).
- **How it showed:** Two transactions began offline with the id -1, and the second ended before its first sample. The first session got 400 kWh, the difference of the two registers.
- **Cause:** The only transaction whose samples had shown -1 won, whatever its register. So it did for a repetition of that stop.
- **Fix:** A transaction without a local id takes such a stop if its register fits better, and either its start has arrived late or the other register does not fit. A repeated stop is recognized first. The first sample with a local id now updates the handover, which a reconnect could precede.
- **Not taken:** Letting all transactions compete by their registers, because one with another id would win at similar registers.
- **Tests:** `TestStopWithAProvisionalIDEndsTheConnectorWhoseRegisterFits` and `TestStopWithAProvisionalIDSparesATransactionWithAnotherID` reconnect after each message.
- **Cost:** One more write of the handover for a transaction with a local id.
