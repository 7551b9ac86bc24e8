# A listed share stopped a silent charger after a restore

- **Found by** a sweep of the simulation, run by a model: seed 940000044 of `TestSlowMeterSchedules`. It is a regression of [ec9196d7](first-grant-after-restore-drops-share.md), and was never released.
- **How it showed:** In an unconfirmed restore, a charger answered its fence and kept the predecessor's grant, because the meters were silent. Then its uplink failed. When the meters reported again, it was sent 0 A, 4 s before its lease would have ended (P8).
- **Cause:** Its listed share now covered its limit, so `keepsInheritedGrant` assumed that a grant would not lower it. But a silent charger's lease cannot be extended, and this owner had issued none to repeat, so the grant was the fallback.
- **Fix:** Such a charger keeps the predecessor's grant, and gets fences until it answers. A cut goes out as before.
- **Test:** The seed, in `fixed_seeds.txt`. It was not run on real processes.
- **Cost:** None known.
