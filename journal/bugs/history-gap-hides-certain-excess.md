# After a takeover, a certain excess was recorded as a gap

- **Found by:** a model, in 3 of 20 runs of `TestStatusSaysWhyEachChargerBlocksACap` on a loaded machine.
- **How it showed:** Beside a silent charger, the history read `unconfirmed_limits` for over 35 s, although an answering charger alone exceeded the cap.
- **Cause:** An excess is an estimate if any charger under the cap counts at a stored ceiling.
- **Fix:** The ledger and its peaks also have the sum without those chargers. If that exceeds the cap, the history records an excess. Its amount includes the stored ceilings, because the history must not understate one.
- **Test:** `TestHistoryHasAnExcessThatConfirmedChargersProveAfterATakeover`
- **Regression:** The stored ceiling of an `acknowledged` OCPP charger is no estimate, and so proved an excess that had ended (`fixes14-stored-ceiling-proves-false-excess`). No stored ceiling is a proof now (`TestStoredCeilingOfAnAcknowledgedChargerProvesNoExcess`).
- **Second regression test:** With only such chargers, that false excess was still recorded. The inherited ceiling of a responsive OCPP charger now makes the load an estimate (`MayHaveSettled`), and so a gap. That flag is separate from `IsEstimate`, which also decides on shares and presumed sums, so no limit or budget changes (`TestHistoryHasNoExcessOfStoredCeilingsIfAllChargersAreAcknowledged`). It cannot go by the stored target, which is written up to 1 s after a cut. The flag is not stored, so a second takeover takes the ceiling of a charger that is silent by then for certain. The cost is that a real excess of one that goes offline with its owner is a gap until it returns (`fixes22-takeover-hides-lasting-excess`, from the independent test of the fixes, run by a model; `TestHistoryHasTheExcessOfAnAcknowledgedChargerThatWentOfflineWithItsOwner` is expected to fail). The successor has the same record in both cases, and a gap says that it does not know.
- **Cost:** The amount can be too high by the slack of the silent chargers' ceilings.
- **Still a gap:** After a restore, the amount would include maximums that no owner has granted. A stored estimate does not say whether it is from a restore, so each counts as one in a restored cluster. And one depot's excess over its budget proves nothing about a total.
