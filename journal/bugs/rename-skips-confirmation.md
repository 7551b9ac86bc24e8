# A rename skipped confirmations

- **Found by** the independent tests of earlier leads, run by a model. It reproduced two cases, and named a third from the code. Two more were known limits of the checks.
- **How it showed:** These writes were saved without `allow_loosening`:
  1. All circuits got a prefix, and the root lost its offline limit of 60 A. The panels' limits then allowed 100 A.
  2. A depot was renamed, and `max_overload_seconds`, `meter_period_seconds` or `max_export_amps` rose.
  3. A panel was renamed and its rating rose, while a smaller circuit below it had all its chargers.
  4. A circuit's only charger moved to a new one, and the old one was deleted, with any of the above.
  5. A depot returned with new ids for itself, its circuits and its chargers, and without its voltage or base load.
- **Cause:** A circuit that kept its id was compared in every field. For one that lost it, each check had its own guess: any ancestor with a low enough rating, the lowest added
  offline limit, or a meter's fields only if the id was new in the wrong depot. Circuits without chargers were compared only in the sum of their base loads.
- **Fix:** `fleet/successors.go` pairs each old circuit with one new circuit, and all checks compare those pairs as they do equal ids.

  | The old circuit | Its successor |
  |---|---|
  | Keeps its id in its depot | That circuit |
  | Has remaining chargers, which have as many new circuits above them as they have lost | The one in the same position |
  | Has remaining chargers otherwise | The new circuit above them all with the fewest loosenings, or else a kept one |
  | Has none | An added circuit with its id, or else one below its parent's successor: with an equal subtree, equal fields, or by rating |

  A new depot that shares no id with a removed one is compared with it if their ratings and `max_amps` are equal, and only for omitted fields.
- **What else was tried:** Comparing only what bounds each charger before and after the write would pass case 3: no present charger gains, but the next one on that panel has no fuse.
  It would also miss every circuit without chargers. Pairing siblings by their own fields alone mixed up two equal panels with different circuits below them, and refused a safe change.
  The first version compared a circuit only with its parent's successor. A tester then moved a base load off its panel by renaming the circuit between them. The nearest ancestor with a successor now counts, and must keep its base load.
- **What no check can do:** The write of case 4 is, byte for byte, that of a rename, so it cannot need `confirm_rewired`. But the new circuit now bounds the charger in every field as the old one
  did, below the same ancestors. So the old fuse stays protected if the charger has not really moved. A depot that returns with other ratings and all ids new is still a new site.
- **Test:** `TestEachChangeOfACircuitNeedsTheSameConfirmationUnderEachRename` makes 80 changes under each of six kinds of rename. Without the fix, about 170 of those 480 passed unconfirmed.
  `TestDepotThatReturnsUnderOtherIDsOmitsNothingUnlessConfirmed`, `TestOnlyChargerOfARemovedCircuitKeepsItsBounds`, `TestBaseLoadLeavesNoPanelUnlessConfirmed`, and the scripts `leads-circuit-rename-drops-offline-limit`, `leads-depot-rename-skips-meter-confirmation`, `topology-rename-hides-parent-change`, `topology-rename-takes-neighbour-for-successor` and `topology-renamed-feeder-moves-base-load`.
- **Cost:** Two harmless writes now need `allow_loosening`: one that removes a branch and adds a larger one below the same parent, and a new depot that equals a removed one but for an omitted field. The fix takes effect at version 6.
