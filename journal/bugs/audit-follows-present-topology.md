# A limited token's audit trail changed when a charger moved

- **Case:** `clients-limited-audit-follows-present-topology`, found by the independent test of the clients, run by a model.
- **Symptom:** North's token lost the entries of its past lockouts, and south's got them. North also missed the entry that moved its rule to another depot.
- **Cause:** A charger's rule was resolved in the present topology, and only the new rule of an entry was examined.
- **Fix:** From format version 4 an entry has the charger's depot. A token that may see only the replaced rule gets the entry without `rule`.
- **Test:** `TestAuditEntriesStayWithTheDepotOfTheirTime`.
- **Cost and limit:** An entry for a charger's rule grows by the depot's id. Entries of earlier releases still follow the present topology.
