# A derated uncontrolled charger kept its depot `over_cap`

- **Cases:** `record2-uncontrolled-charger-is-always-over-cap`
- **Found by:** the second independent test with a recorded load, run by a model.
- **How it showed:** With `max_amps: 24`, `hardware_max_amps: 32` and no rule, the depot read `over_cap` without end, and the critical alert could show no real excess.
- **Cause:** A charger's own cap starts at `max_amps`, and one without trust counts at `hardware_max_amps`.
- **Fix:** `IsEnforceable` leaves that cap out of the summary, the pending caps and the test for a safety cut. A rule below it, and a measured overdraw, still count.
- **Tests:** `TestUncontrolledChargerIsOverCapOnlyUnderARule`
