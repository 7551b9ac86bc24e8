# Firmware without steps left a part of the offline limit unused

- **Found by:** a review of the offline limits, run by a model.
- **How it showed:** Two vehicles shared an offline limit of 20 A. A scheduled cap of 0 A left one charger, which had no steps, a fallback of 0 A. The other kept 10 A in an outage, where 20 A fit.
- **Cause:** Such a charger's ideal share was lowered to that of the last scheduled cap only after the division.
- **Fix:** If that lowers any share, the division is repeated with the lower value as that charger's maximum.
- **Test:** `TestShareThatFirmwareWithoutStepsCannotKeepGoesToAnotherVehicle`
- **Cost:** A second division every 2 s in such a depot. The authority still decides each raise (S19).
