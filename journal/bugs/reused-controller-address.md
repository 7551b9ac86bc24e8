# A controller at another's address leaves depots without routes

- **Case:** `stress-reused-controller-address-loses-routes`, found by the independent stress test, run by a model.
- **Symptom:** After the controllers had swapped addresses in a restart, gateways closed the chargers of some depots with `owner_unreachable` until their leases expired.
- **Cause:** A link accepted any controller at its address, so a gateway had two streams to one process. A claim belonged to the stream that delivered it last. When the directory dropped the dead entry, that stream's claims were suspended, and a controller sends a claim only once on each stream.
- **Fix:** A link requires the listed name in the peer's certificate. That does not cover two incarnations of one name, so each stream also keeps its claims, and a closed stream's depots return to another that has delivered the same epoch.
- **Tests:** `TestStreamToAnotherControllerAtTheListedAddressFails`, `TestRouteSurvivesTheCloseOfASecondStreamToItsOwner`.
- **Wrong guess:** The first test waited for a broken stream. A stream whose handshake fails is retried without ever opening, so it counts connection attempts instead.
- **Cost:** One map entry for each depot on each stream.
