# The usage limit of a station's first vehicle kept its second at 0 A

- **Found by** the independent test of connectors, run by a model. Case: `connect4-usage-limit-blocks-second-vehicle`.
- **Cause:** The limit followed the station's draw plus 3 A, which is below the second vehicle's minimum.
- **Fix:** The draw of a station with a shared limit is only a lower bound while one of several vehicles waits, or draws just an equal part. The second vehicle had 32 A after 0.4 s, instead of 0 A after 150 s.
- **Test:** `TestDrawOfAStationThatHoldsBackAVehicleIsALowerBound`.
- **Cost:** Such a station frees no unused current meanwhile. The limit rises with its next sample.
