# Edits that make a physical assumption less safe

## Problem

The topology states facts that the system cannot check. Importing a spreadsheet again without one column erased a base load of 150 A on
a 250 A transformer, and status stayed `ok`. An export and apply with the CLI of f5d0639 did the same without showing a difference.
`voltage: 400`, meant between phases, gave a DC charger 1.7 times its power. The only guard looked at rules, so a depot without one had none.

## Options

| Option | Verdict |
|---|---|
| Make `PUT` keep the fields that it lacks | Rejected for YAML and JSON: a file would no longer describe the depot, and no field could return to its default. Chosen for CSV, where an empty cell gives the default and a missing column says nothing. |
| Guard in the CLI | It misses REST and older CLIs. |
| Confirm only omissions | It misses 15 typed for 150, and 2500 for 250. |
| Confirm only what has an effect today, such as a voltage beside a DC charger | Two writes in either order would pass. |
| Confirm every change in the unsafe direction, in the store | Chosen. `topology/assumptions.go` has the decisions, and a test fails for a field without one. |

The price is a flag for real upgrades: a larger fuse, a qualified OCPP model, a charger that turns out to be single-phase. Seven existing tests
and the `abuse` workload made such edits.

Three changes stay free. A higher `max_amps` or `fallback_amps` counts against every rating. A move of a charger to another branch is a daily task, drains, and cannot
come from an omission. And one phase for another is as likely to be right as the first value was. A move to a circuit *above* the former one was free too at first. But it only
removes a fuse, as a new `parent` or a dropped phase does, and in a sheet it takes no more than a charger's id in the transformer's row.

Every change of a voltage needed the confirmation at first. That refused 277 for a depot that had never stated one and had nothing in watts, although the same
depot passed as a new one, and it refused the correction of 400 to 230 that the upgrade asks for. Both are free now.

## What a comparison by id misses

- **Renames.** `transformer` becomes `trafo` in a sheet without the base load. A removed circuit therefore needs a successor: one circuit above all its
  remaining chargers, with at most its rating and at least its base load. A circuit without chargers needs as much new base load in the depot.
- **Removal, then import.** Asking for the confirmation at the removal would make every decommissioning look dangerous. The store instead remembers the last
  50,000 removed elements, and compares only the fields that the new description leaves out, because other hardware may have taken the id.
  A rename between the two writes still passed, so a removed depot is also recognized by its chargers, and its base load is compared as a whole.
- **Defaults that follow another field.** Lowering an OCPP charger's `max_amps` looks safe, but lowers its `hardware_max_amps`.

A depot that returns under a new id, with new ids for all its chargers, cannot be told from a new site, and each of its chargers needs new credentials.

## Cost

`BenchmarkEditDepots/400`, which edits 60,000 chargers' depots, alternately before and after, on 4 threads of a machine with a load of 20: 335, 368 and 355 ms
before, and 345, 403 and 361 ms after. The check depends only on the plan and the removed elements, so it can move out of the applier with the planning.

## Voltages

A list of line voltages (208, 380, 400, 415, 480, 600, 690) would pass a measured 398. The highest usual voltage to neutral is 347 V, so everything from
360 V needs the confirmation, and so does 200 to 210 V. A stored value passes while it is unchanged, or the upgrade would block a depot's safe edits.

## Older clients

The server cannot tell the CLI of f5d0639 from that of fbd6c88, and rules have no confirmation in the server. Refusing every removal of `max_watts`
would break `PUT` for all clients. So the guard is narrow: a conditional batch from an earlier Go client, in which a rule loses a later field and keeps none.
It recognizes such a client by the default `User-Agent` of `net/http`, a key and no call time. That is a guess, so the leader makes the check before it proposes.
In the state machine, where it was first, every later release would have had to repeat it in a replay. The first release's `rule set` is not covered: it replaces a whole rule,
and a guard there would refuse the same command of fbd6c88.
From now on the client refuses to read rules or topology with an unknown field, so no later release needs such a guard.

## Files as people save them

218 variants of five topology and rule files (encodings, delimiters, number formats, title rows and stray cells) gave no silent misreading, once the
notices' line numbers were set aside. Two were refused needlessly: `85%` and `1 200` under `ocpp_` columns, which were read as plain text. Each of these columns now has its own converter.
An emptied cell or a lost key gives the default, as it must, and the confirmation catches that for a stored element.
