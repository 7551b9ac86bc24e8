# `measured_amps` outlasted an OCPP session

- **Found by** an independent test of the fixes, run by a model, as [a lead](../leads.md): it read 32 A 170 s after a session had ended.
- **Cause:** An OCPP charger's samples end with its transaction, and the owner only ever replaced its latest one.
- **Fix:** While the charger is not charging, the owner drops that value once the gateway reports none, or one that is over a minute old while no transaction runs. No decision reads it.
- **Failed attempt:** The first version also dropped the 32 A of a suspended transaction, as the independent test of the fix, run by a model, found (`fixes21-measurement-hides-overdraw`).
- **Test:** `TestMeasuredCurrentOfAnOCPPChargerEndsWithItsSession`.
- **Cost:** None.
