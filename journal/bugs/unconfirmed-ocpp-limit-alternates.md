# Before a confirmation, an OCPP charger alternated between two limits

- **Found by:** an independent review of a check of the recorded load, run by a model.
- **How it showed:** After an override and a new safety cap, a charger got 16 A and 21 A in turn every 7 ms, 210 times each. Each rise broke S15.
- **Cause:** A grant was bounded by the last accepted limit, so one could undo a cut that was not answered yet. By the code, each acceptance then makes the next grant repeat that accepted limit, while the other is in flight.
- **Fix:** Until the confirmation, no grant exceeds an unanswered one.
- **Test:** `TestUnconfirmedRestoreUndoesNoCutThatAnOCPPChargerHasYetToAnswer` shows the first rise.
- **Cost:** A cut that is withdrawn within its round trip lasts until the confirmation, like any other.
- **Later:** The recorded load has the same alternation without a restore, up to 228 times in 2 s. It follows if a metered circuit's worst case has no headroom for the accepted limit (`TestWithdrawnCutWithoutWorstCaseHeadroomStartsNoOscillation`). cd1c64c has the same code. A grant above an unanswered one now always needs headroom.
- **Afterwards:** The recorded load at 3ef0406 has no alternation, but [a step that was undone](unconfirmed-step-is-undone.md).
