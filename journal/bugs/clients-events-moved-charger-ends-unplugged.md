# A moved charger's last event was `vehicle.unplugged`

Found by the independent test of the clients, run by a model.

**How it showed.** Of 10 plugged chargers that moved to other depots, 3 had the events plugged, plugged, unplugged.

**Cause.** Each owner compares its depot every 2 s at its own phase, and nothing ordered the reports of two depots.

**Fix.** From version 6 the event log keeps each charger's depot. Its first state in another one ends its states in the former one. An older state from the former depot becomes a `gap`. A site's report cannot end states elsewhere, since the store marks its events about chargers that it does not have (D12).

**Rejected.** Delaying the new owner's first report would fail whenever the former owner's is late.

**Test.** `TestMovedChargerLeavesItsFormerDepotFirst`. **Cost.** One key for each charger, and one read for each arrival or fault.
