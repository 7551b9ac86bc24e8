# A flipped bit in the spool's manifest lost an outage's records without a gap

- **Case:** `sites-corrupt-spool-manifest-loses-records-silently`
- **Found by:** the independent test of site nodes, run by a model.
- **How it showed:** After a restart with one flipped bit, three arrivals and two sessions were missing, with no `gap` and no error.
- **Cause:** Pebble takes the first invalid record of its manifest for a torn end, and opens the state before it.
- **Fix:** The spool reads the manifest's records itself. After an invalid one it logs an error, sends the entries that are left, and adds a `gap`. It discards the reporting state, which may be outdated. Moving the database aside was not built, since a really torn end would then cost all entries.
- **Test:** `TestDamagedManifestBecomesAGap`
- **Cost:** A power loss that tears the manifest's last record causes a `gap` too. The entries after the damage stay lost.
