# A renamed depot lost its departures, vehicles and tariff

**Found by** the independent test of a fleet's use, run by a model. It had no script.

**Symptom.** After a rename the depot shared its current equally and had no readiness or prices, and nothing said so.

**Cause and fix.** The items are keyed by the depot's id, and a change of the topology ignored them. From format version 6, a write that removes a depot and gives its chargers to one new depot moves them.
A warning would have left the user to apply everything again. A split or a merger moves nothing, since no rule says which tariff or vehicles go where.

**Test.** `TestRenamedDepotKeepsItsItems`, whose case for version 5 shows the fault. **Cost.** Such a write starts two revisions.
