# A late confirmation delayed the end of every rule in an outage

- **Found by** a sweep of the simulation, run by a model: seed 861020014 of `TestSiteOutageSchedules`.
- **How it showed:** An offline site still applied a scheduled cap 10 s after its end, where its drift allows 3 s (P4).
- **Cause:** The uplink flapped, so the site's last confirmation arrived 8 s after the store had read its clock. The site extrapolated its lower bound of that clock from the arrival.
- **Fix:** The bound of the previous confirmation stays in force, unless the new reading refutes it.
- **Not changed:** A late request likewise starts a cap early. Tightening that upper bound could hide a stall of the site's clock, and so start a cap late.
- **Test:** `TestPassedTimeOfASiteAfterADelayedConfirmation`, and the seed. It was not run on real processes.
- **Cost:** None known.
