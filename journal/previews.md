# Dry runs that match the write

## Problem

A dry run was wrong in two ways.

- Replacing a per-depot cap of 20 A by a total of 60 A previewed 14, 14 and 28 A for three vans, and gave 20 A each. The store
  divided the total by the stored targets, which the old cap had cut. An end-to-end test had shown this, and 499d4c2 changed the test.
- Every rule was previewed as if it were active. That described neither an edit of an ended cap, nor a later start for an active one, which lifts it.

## Totals

The cause is wider than the example. A depot's demand depends on all its other caps and on its readings, so any change under a
total moves budgets. Stopping one charger previewed no increase elsewhere, and deleting that stop previewed no decrease.

| Option | Verdict |
|---|---|
| Estimate the demand in the store from the vehicles' maximums | Not built. It ignores circuits, phases and the other caps, unless the store gets a second allocator. |
| Divide in the api node | Not built. It would need every budget and the store's planner. |
| Ask the owners for the demand after the change, let the store divide, then ask for the targets | Chosen. Reports and previews share `demandModel`, and both divisions are `planBudgets`. |

A dry run under a total now has two round trips to the store and two to the owners. The second query carries only the
totals and the demands, so a large batch is checked once. Without a total nothing is added.

## Schedules

`target_changes` was documented as the effect of an active rule, and scripts use it to try tonight's tariff. It keeps that meaning,
except for a rule that has ended. The effect of saving is a second field, present only where it differs.

My first version would have used the state's clock, which is that of the latest entry. In an idle cluster that is up to a minute old, so
a start that had just passed would have read as a future one. A dry run now uses the store node's clock.

## Schedules that never occur

| Where to check | Verdict |
|---|---|
| In the rule's validation | It knows no time zone. 22:00 to 23:00 until 21:30 UTC occurs in Berlin and not in London. |
| In the state machine | It knows only today's UTC offsets, so it would need an hour of slack, and a gate for old log entries. |
| In the api node, by a dry run | A safety write would wait in the queue of queries. |
| In the leader, before the proposal | Chosen. Only a rule that has ended, or a daily one with at most 15 days left, takes the state's lock. |

Refusing every past `end_time` was too much: a utility ends a curtailment by setting `end_time` to now, which has passed on arrival, and a
reconciling program saves ended rules again. Both stay valid. An exported file with ended rules needs `--skip-ended` on a cluster that lacks them.
