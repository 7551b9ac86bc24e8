# The energy report counted a reading's rounded amperes

- **Found by:** a review of the meters at b90c7a6e, by a model. It has no script.
- **How it showed:** 0.2 A on each phase gave a `base_load_watts` of 690 instead of 138.
- **Cause:** The api node rounds amperes up for the limits, and the store took the power from those.
- **Fix:** The write says how much the rounding has added, and from version 6 the store subtracts that from the power.
- **Tests:** `TestPowerOfAReadingOmitsItsRounding`, `TestRoundingOfAReadingIsMeasured`
- **Cost:** Status has `net_watts` for each reading with a fraction.
