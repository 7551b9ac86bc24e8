# A restart of a controller and a gateway stopped uncontrolled OCPP chargers under a cap

- **Case:** `tools6-restart-stops-uncontrolled-chargers`
- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** Three chargers with the default trust drew 20 A each under a cap of 60 A. Their controller and gateway restarted together, as in an upgrade. All were sent 0 A, and waited for their minimum pause of 60 s. cd1c64c does the same.
- **Cause:** A new owner counts each at its hardware maximum until it has accepted a grant, so no minimum had headroom. Only a trusted charger could prove its minimum by a reading or a sample (O5).
- **Fix:** So can a charger without trust that seems to follow its limits. The ledger counts it at its hardware maximum in any case, so this frees nothing.
- **Test:** `TestTakeoverWithNewConnectionsStopsNoUncontrolledChargerThatShowsItsStoredTarget`. The case passed three times on real processes.
- **Remainder:** As a trusted charger, it is lowered to its minimum until the others have settled, and stopped if its limit is in watts or its reading does not show its stored target. No fix was tried for the two stops below.
- **Open, lost trust:** In one upgrade, chargers that had lost their configured trust were stopped too. A new owner learns of a failed setup only after its first grant (`TestRestartStopsNoChargerThatHasLostItsTrust` is expected to fail). The stop of a charger with an undeclared connector in that upgrade did not repeat in the reconciler's fixture, and is not traced.
- **Open, a cut during the restart:** The independent test of the fixes, run by a model, saw all vehicles stop beside a trusted charger if a safety cap is lowered during the restart (`TestSafetyCutDuringARestartStopsNoChargerAtItsMaximum` is expected to fail). Mixed trust was a wrong guess. The uncontrolled chargers held their `max_amps`, and `showsStoredTarget` rejects such a reading, because some models always show their maximum.
