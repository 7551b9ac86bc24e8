# Under a total, a removed depot counted at 230 V and in UTC

**Case.** `grants-removed-depot-loses-voltage-and-zone`. **Found by** the independent test of the controller, run by a model.

**Symptom.** 78,945 W were in force under an `enforced` total of 70,000 W over depots of 277 V. A daily total of 50 A in `Asia/Tokyo` read `enforced` at 64 A.

**Cause and fix.** The removal discarded the depot's config, so the defaults applied. The depot now [keeps it until it has drained](new-total-omits-removed-depot.md).

**Test.** `TestNewTotalCountsARemovedDepotByItsLabelsVoltageAndTimeZone`. **Cost.** None.
