# A site's restart stopped the vehicles of other depots

- **Found by** a sweep of the simulation, run by a model: seeds 770000125 and 771000508 of `TestSiteTotalSchedules`.
- **How it showed:** A site restarted under a total of 33 A, and one of its chargers took 3 s to reconnect. All vehicles of the other depot stopped (P8).
- **Cause:** The successor counts that charger at its `max_amps`. It presumes a lower sum only if the stored one equals its present cap, so the store took 32 A for a fixed load.
- **Fix:** The store remembers what the site held at its closure, until no charger counts at an unconfirmed ceiling. The rest of those ceilings is treated as after a restore: it stays reserved, and [pauses no vehicle](restored-total-stops-too-many.md).
  That applies only while all the depot's totals are ones that held at the closure. Our first version also excused a lower total, which a silent charger could then have exceeded for a lease, although not as `enforced`.
  An OCPP charger's fallback ceiling is its maximum, and still counts in full, because it may have lost its profiles.
- **Tests:** `TestCeilingsOfAClosedSitePauseNoVehicleAndProveNoTotal`, its neighbours, and both seeds. It was not run on real processes.
- **Cost:** None known. The fix takes effect at version 6.
