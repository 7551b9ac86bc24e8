# Two vehicles shared a limit that sufficed for one

- **Found by** the independent test of the core, run by a model, as a lead. It was then reproduced on real processes.
- **How it showed:** With `limit_mode: station`, four vehicles at two stations drew 0 A under a cap of 20 A. At a model that ends a suspended transaction, one of two vehicles stayed at 0 A after a cap of 8 A, and status named no fault.
- **Cause:** A station's minimum was that of one vehicle, and only a limit of 0 A explained the end of a transaction.
- **Fix:** A station at which no vehicle charges for 15 s under such a limit demands 6 A for each transaction. An end under such a limit counts as a pause, and is resumed once the limit has room for it. The four vehicles now draw 20 A.
- **Rejected:** Always demanding 6 A for each would stop a model that charges one vehicle at a time on 10 A.
- **Tests:** `TestStationThatSuspendsBothVehiclesDemandsTheMinimumOfBoth`, `TestTransactionThatEndsForLackOfItsShareIsResumedOnceBothFit`, `TestStationGetsTheMinimumThatItReportsOrNothing`.
- **Cost:** The 15 s at 0 A recur on each connection. A limit in watts has no known minimum for a connector, and needs `min_amps`.
- **Found by the independent test of the fix,** run by a model: a vehicle's own pause counted towards the 15 s, and stopped a model that charges one at a time (`fixes10-own-pause-latches-double-minimum`). It no longer counts, so a model that divides equally stays suspended beside a full vehicle, for which `TestStationThatDividesItsLimitWithAFullVehicleDemandsTheMinimumOfBoth` is expected to fail. A full vehicle also blocked the other's resume (`fixes10-full-vehicle-blocks-resume`), which is now tried once, and again if it has charged (`fixes10-unused-share-is-tried-once`); see `TestTransactionIsResumedOnceOnALimitThatAFullVehicleLeavesUnused`.
