# A site's restart stopped its OCPP vehicles, and those of other depots

Cases: `sites-site-restart-stops-ocpp-vehicles` and `sites-site-shutdown-stops-other-depots`. Found by the independent test of the site nodes, run by a model.

**How it showed.** After a restart of 1 s, 4 of 4 vehicles under an unchanged cap stopped for a minute. SIGTERM for one site stopped all vehicles of another depot under the same total.

**Causes.** A successor has only the chargers' maximums, and presumes the site's last sums until they answer.

1. It presumed them only while a lease could lower an estimate. An OCPP charger's delegated fallback ceiling is its maximum too, so the presumption ended at once, and the cap seemed to need cuts.
2. A reading that shows the stored target spares a vehicle its stop, except after a restore. A closure sets the same flag as a restore. With only the first fix, 1 of 4 vehicles still stopped.
3. The demand on a total went by the maximums, not by the presumed sums.

**Fix.** The presumption lasts one lease for such chargers. A site's target counts if the vehicle has also drawn its minimum on the new connection, since the site cannot have given that current away. The demand uses the presumed sums, which frees nothing: the total still holds the maximums. A grant of 0 A no longer raises a presumed sum, which the simulation showed to stop another depot's vehicle just as the chargers returned.

**A wrong guess.** The case's note suspected `holdsBackStop`, which already followed the presumed sums.

**Tests.** `TestRestartOfASiteStopsNoOCPPVehicle` and `TestClosureOfADelegationStopsNoVehicleOfAnotherDepot`, with three mutations.

**What remains.** A vehicle can drop to its minimum for one increase interval. A limit in watts has no proof, so its vehicle can still stop (`TestKnownFaultOfLimitsInWattsAfterASiteRestart`). The site's exact ceilings would avoid both, but a crash loses them unless each grant waits for a disk.

**Cost.** If the stored sums are outdated, a cap waits up to one lease for a charger that does not answer, as after a restore. It does not read `enforced` meanwhile.
