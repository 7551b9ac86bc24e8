# Under the default, a van read `ready` with the energy of another that had the same tag

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** With an attendant's tag for all vans, each new one got the energy of the one that had just left.

**Cause.** The [fix for replugged vans](fleet-replug-under-default-forgets-energy.md) took any tag for a vehicle. With a departure, that names the vehicle or the charger too.

**Fix.** Without a departure, only the sessions of a registered vehicle add up. An unregistered tag that returns to its connector within 2 minutes is `unknown` instead of `short`. The case of that fix now registers its tag, since nothing else tells the two cases apart.

**Test.** `TestSessionsAddUpUnderTheDefault`, `TestUnregisteredTagThatIsPluggedInAgainIsUnknown`, and the case of this name. **Cost.** None measured.
