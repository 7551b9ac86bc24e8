# The stop of a dropped start reached the CSMS with the id -1

- **Found by** the independent test of real clients, run by a model, as a lead. It was then reproduced on real processes.
- **How it showed:** An OCPP 1.6 charger dropped a `StartTransaction` in an outage. The CSMS got the gateway's copy and assigned an id, but the stop came with -1, so the transaction was never closed.
- **Cause:** Only an id that the gateway had assigned was translated.
- **Fix:** The handover keeps the CSMS's id for each connector's latest copied start. A sample gets it by its connector, and a stop by its id tag or because the station has one connector.
  The first draft also translated triggered samples. Those bypass the charger's queue, and so can be of a later transaction.
- **Tests:** `TestMessagesOfADroppedStartGetTheIDThatTheCSMSHasAssigned`, and the others of `copied_start_test.go`.
- **Later fix:** A stop without a tag also gets the id if the statuses around its timestamp rule out every other connector. See `TestStopWithoutAnIDTagGetsTheIDOfTheOnlyConnectorThatCanHaveSentIt`. On real processes, such a stop kept -1 before this fix, and gets its id now.
- **What remains:** A guess could bill another driver. So -1 stays in a stop that neither its tag nor the statuses assign to a connector, in one with another tag than its start, and after a start that the CSMS has rejected.
- **Cost:** A new field in the handover.
