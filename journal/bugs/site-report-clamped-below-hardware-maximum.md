# A site's truthful report was clamped

- **Found by** reading the bound of D12, by a model, while it checked seed 660102206 of `TestSitePlanSchedules`.
- **How it showed:** A total never read `enforced` while an uncontrolled OCPP charger took a site above its rating.
- **Cause:** The store allowed that charger's `max_amps`, and the site counts its `hardware_max_amps`.
- **Fix:** The bound has the hardware maximum, and the ceilings of chargers that the site does not limit. See [offline sites in totals](../offline-sites-in-totals.md).
- **Test:** `TestReportOfASiteMayHaveTheHardwareMaximum`.
- **Cost:** A stolen site can claim that much more of a total.
