# An owner's restart in an outage forgot that a planned charger had connected

Case: `leads-site-restart-forgets-planned-charger`. Found by a model that followed the leads of the independent tests.

**How it showed.** A planned OCPP charger connected while the store was unreachable, charged, and lost its network. After a restart of the owner the circuit carried 64 A under an `enforced` 40 A.

**Cause.** The owner counted the charger only in its memory.

**Fix.** The claim marks a planned charger until the store has its binding. The gateway shows the owner the device, and holds the upgrade until a claim lacks that mark. After 3 s it answers 503. A live owner still counts the charger from that attempt on.

**What else was considered.** A file at the site would not help a central controller. Counting every planned charger after each takeover would pause vehicles for chargers that have no power.

**Tests.** `TestClaimMarksAPlannedChargerUntilItsBindingIsStored` and `TestUpgradeOfAPlannedChargerWaitsForItsStoredBinding`.

**What remains.** No server can count a charger that charges without ever having been accepted, so the manual still forbids giving it power earlier. A gateway that has no claim of the depot does not know the mark. It accepts the upgrade, and no boot.

**Cost.** A planned charger cannot connect during an outage. Its first upgrade waits for one write, and causes up to two claims. `ClaimedDevices.is_planned` is new, and v0.5.0 ignores it.
