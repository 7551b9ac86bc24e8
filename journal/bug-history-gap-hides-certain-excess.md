# After a takeover, a certain excess is recorded as a gap (open)

- **Found by:** a model, in 3 of 20 runs of `TestStatusSaysWhyEachChargerBlocksACap` on a loaded machine.
- **How it showed:** Beside a silent charger, the history read `unconfirmed_limits` for over 35 s, although an answering charger alone exceeded the cap.
- **Cause:** An excess is an estimate if any charger under the cap counts at a stored ceiling.
- **Fix:** None was tried. The ledger and its peaks would need a second sum without those chargers, for the amount that is certain.
- **Expected failure:** `TestHistoryHasAnExcessThatConfirmedChargersProveAfterATakeover`
