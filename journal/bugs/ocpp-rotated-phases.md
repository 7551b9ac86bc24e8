# Open: connectors with rotated phases pass for an overdraw

- **Found by** the independent test of connectors, run by a model. Case: `connect5-rotated-phases-pass-for-overdraw`.
- **How it showed:** 16 A on L1 and 16 A on L2 read as 32 A, so a scripted station lost its trust and both sessions.
- **Cause:** Each connector's meter calls its own first phase L1, and `fillMeasurement` adds them by name.
- **Not tried:** Mapping them by `ConnectorPhaseRotation`. At a model that already names the supply's phases, that would hide a real overdraw.
- **Test:** `TestConnectorsWithRotatedPhasesShowNoOverdraw` is expected to fail.
