# A vehicle stayed paused after an outage, because it seemed to draw nothing

- **Found by:** a sweep of the simulation, run by a model (`960300908@TestOfflineOCPPSchedules`).
- **How it showed:** Under a cap with room for one of two vehicles, the one that comes first in the order never got current again.
- **Cause:** Its sample from the start of the session had 0 A. So had the next, 75 s later, after its lease had expired in an outage. The two passed for a minute without a draw, which puts a vehicle last until it shows one.
- **Fix:** An unreachable charger ends the windows of samples for idleness and for unused current.
- **Cost:** After each outage, such a vehicle holds its current for another minute.
- **Test:** `TestSamplesAroundAnOutageProveNoIdleVehicle`. It was not run on real processes.
