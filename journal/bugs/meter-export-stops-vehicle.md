# A vehicle stopped whenever its depot exported power

- **Case:** `public-meter-export-stops-vehicle`.
- **How it showed:** A vehicle with a worst-case share of 0 A stopped while solar generation made the base load negative on some phases.
- **Cause:** A reading with a negative value was refused whole, so the last one went stale.
- **Fix:** An export counts as 0 A, down to the circuit's `max_export_amps`. [The account](../meter-units.md#exports) has the options.
- **Tests:** That case, and `TestExportIsRefusedBeyondTheDeclaredGeneration`.
