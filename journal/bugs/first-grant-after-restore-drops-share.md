# The first grant after a restore dropped the worst-case share

- **Found by** a sweep of the simulation, run by a model: seed 900001462 of `TestLeaseOverloadOfflineSchedules`.
- **How it showed:** In an unconfirmed restore, a vehicle stopped with its meter, although its 8 A fitted beside the worst-case base load (P8).
- **Cause:** Before its first grant, a charger's known share was its fallback, so that it keeps the predecessor's grant while no reading exists. If a reading arrived first, that grant went out with a share of 0 A, which cannot rise before the confirmation.
- **Fix:** Once each meter has reported, the share that the charger has listed counts for its first grant too, as it did for a safety cut.
- **Test:** `TestFirstGrantAfterARestoreKeepsTheShareThatAChargerReports`, and the seed. It was not run on real processes.
- **Cost:** None known.
