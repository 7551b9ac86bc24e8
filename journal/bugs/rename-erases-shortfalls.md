# Renaming a depot erased its shortfalls

**Case.** `clients-depot-rename-erases-shortfalls`. **Found by** the independent test of the clients, run by a model.

**Symptom.** A vehicle's recorded pause was in no list after its depot was renamed.

**Cause.** A depot's nights were stored with its latest report, which was deleted with the depot.

**Fix.** The nights stay under the old id for four days, and return to a depot that is added with that id.

**Test.** `TestShortfallsOutlastTheRenameOfTheirDepot`. **Cost.** In the night of a rename, a vehicle has one row for each id.
