# A total stayed stuck beside inherited steps

- **Cases:** `grants-total-stuck-beside-inherited-steps`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** A vehicle in another depot stayed at 0 A with 40 A of 60 A in use.
- **Cause:** The owner withheld its report while its budget held only by unreleased steps. An inherited step is never released.
- **Fix:** Once no release is left to wait for, the owner reports the reserved current as held. It claims such fallbacks as fixed, and lowers their neighbours for them if that stops none.
- **Tests:** `TestTotalIsEnforcedBesideAFallbackAboveAnInheritedStep`
- **Cost and remainder:** Those fallbacks count against the total until their chargers answer: 12 A in the case.
