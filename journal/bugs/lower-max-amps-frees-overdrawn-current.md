# A lower `max_amps` freed the current of a charger that ignores limits

- **Cases:** `grants-lower-max-amps-frees-overdrawn-current`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** A charger that drew 32 A counted as 6 A after the edit: 64 A on a rating of 48 A.
- **Cause:** Its floor in the ledger was computed again from `max_amps`.
- **Fix:** For a native charger the floor is the highest of `max_amps`, the stored fallback ceiling and each plausible measurement, until the reset. A measurement above both 80 A and a rating on its path is taken for a fault of the meter.
- **Tests:** `TestOverdrawingChargerCountsAtItsDrawWhateverItsMaxAmps`
- **Cost and remainder:** A meter that reads too high within those bounds lowers the neighbours by that much.
