# The search for a charger failed without a store majority

- **Found by:** the independent test of the store, run by a model.
- **Symptom:** `GET /v1/depots?charger=ID` and a charger's explanation got 503 after 4.5 s, although depot summaries must answer then.
- **Cause:** Only the store was asked for the charger's depot.
- **First attempt:** A sentence in the manual excepted the search, which fixed nothing.
- **Fix:** The api node asks the controllers if it reaches no store leader.
- **Tests:** `TestChargerIsFoundWithoutAStoreMajority`, `TestListOfDepotsIsFilteredByAConfiguredCharger`.
- **Cost:** In the first 2 s of an outage, the answer still waits 4.5 s for the store. An id that no controller has gets 503, since only the store can show that it does not exist.
