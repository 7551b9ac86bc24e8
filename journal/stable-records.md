# Sessions and events that no takeover changes

## Problem

Nine reproduced bugs had one cause: the records took an old `Status`, or an old reading, for the present. The check is `TestTakeoversEditsAndReconnectsChangeNoSessionAndNoEvent`. It runs the same visits with and without a disturbance at six times, through the real reconciler and both stores' state machines. Before the fixes, the old `Status` and the removal failed it. It has only native chargers, so the OCPP bugs have directed tests and their cases.

## Decisions

| Subject | Chosen | Rejected |
|---|---|---|
| Which `Status` counts | The one that `delivery` accepts, and of a native charger only from its answer to the fence on. That orders the readings of all owners, so the collector's own ordering is gone. | Boot ids and clocks in the store: a second ordering, and only after the finalization. |
| A handle ends | Its readings are reported first, under the last claim that had it. The store's order by epoch is then right across depots, also with a store of v0.5.0. | The depot in the account: it would tell the two depots apart, but not which was later. |
| A charger or depot leaves | The record store's leader compares running sessions and open states with the topology, again and again. Its command has no effect on what an owner has reported since. | The last owner closes them: it cannot tell a removal from a move or a takeover, and it may fail first. One pass at the edit: a late report opens them again. |
| An epoch ends in an outage | Its reports are repeated until the process exits. The successor's first energy report shows it the outage, and its events then wait for two retry periods. | A gap by the age of the last report: quiet depots send none. |
| An owner exits in an outage | Each epoch ends with a final report. A successor that had to repeat its first report says so, and the store logs a gap if that final report is missing. | A gap after every crash: the net changes are enough while the store works. |

The gap is missed if the outage ends before the successor's first call times out, or if the owner that exits has never had a report saved and its predecessor ended in order.

## What cannot be fixed

**Late events of a charger that a successor has reported.** Readers have consumed the successor's state, and a cursor only moves forward. Appending the older events leaves a reader with a wrong state. Holding back the successor's has no bound, since a site may never return. So they are [listed in a `gap`](bugs/late-events-become-a-gap.md).

**Sessions that the firmware never reports.** The protocol of v0.5.0 lets firmware list only its latest ended session. Any division of a register's rise among the sessions before that one gives the same `Status`. `pkg/charger` now keeps up to 7 for the firmware until an owner has had the time to save them. It also had its own fault: a `Status` over the frame's size lost all but one at once. Other firmware, and a reboot in the outage, remain.

**Firmware without session ids.** A charger that shows 2,000 Wh before an outage and 5,000 Wh after it sends the same bytes for one vehicle as for two. Every rule is wrong for one of those histories.

The last two have a test that is expected to fail, in `knownbugs_test.go` of `energy`. The records [mark them](bugs/record-cut-off-sessions-read-complete.md).
