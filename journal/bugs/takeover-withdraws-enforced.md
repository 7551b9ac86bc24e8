# A takeover just after a cut withdrew `enforced`

- **Cases:** `controller-takeover-withdraws-enforced`, and a row of the known faults
- **Found by:** the deterministic simulation and independent tests of recorded load, each run by a model.
- **How it showed:** A cap read `enforced`, its owner was killed and the charger cut off. The cap then read `blocked`, although it held.
- **Cause:** The ceilings that show a successor the cut were written up to 1 s later.
- **Rejected:** Writing them with every cut would add a write to each, whether or not anybody asks for its status.
- **Fix:** A query that finds a rule enforced has those ceilings written at once, and waits for the commit.
- **Tests:** `TestCapStaysEnforcedInATakeoverJustAfterItsCut`, `TestEnforcedCapAwaitsTheWriteOfItsCeiling`, and that case in `TestFixedBugs`.
- **Cost:** The first `enforced` takes one commit longer.
- **Still open:** After 200 ms the query answers without that commit (`TestCapStaysEnforcedInATakeoverWhileNoWriteCommits`). The cap holds, and withholding the answer would give the same false `blocked` without any takeover.
