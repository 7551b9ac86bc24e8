# Limits in watts at AC chargers

## The problem

`unit: W` was meant for DC chargers, which load their phases equally, so a limit of 16 A became the watts of three phases. Nothing stopped an AC charger from
having that unit. Its firmware divides the watts by the phases in use, so a single-phase van drew 32 A, its hardware maximum, under a limit of 16 A. With a neighbour that was
48 A on L1 under an `enforced` cap of 32 A, and the gateway read the van's 7,360 W as 13 A.

## The limit

| Option | Verdict |
|---|---|
| Send `numberPhases` | Not built. It asks firmware to switch phases, which many models cannot, and nothing proves that one has. |
| Learn the vehicle's phases from its samples, and raise the watts | Not built. The next vehicle would start under the previous one's limit, and a sample can be a minute old. |
| The watts of one phase | Chosen. It holds for every vehicle. A three-phase one gets a third, so amperes remain the right unit for AC. |

Below 23 A those watts leave a three-phase vehicle under its 6 A, so the charger would hold current that nothing draws. Its demand therefore has that minimum.
A validation of `min_amps` would have been simpler, but it would have refused files that worked.

## A charger that does not say which it is

| Option | Verdict |
|---|---|
| DC, as before | The default would be the unsafe one. |
| Refuse it | Safe and loud, but every script that adds DC chargers by the earlier manual would fail, and so would every file with a stored one. |
| A stored charger keeps its kind, and a new one is limited like AC | Chosen. A new DC charger gets a third of its power until it says so, with a warning in the write's response and in its status. |

It is the one field that a file does not reset by leaving it out. Otherwise applying an unchanged file after the upgrade would cut every DC charger to a third.

## Noticing a wrong description

Chargers stored earlier count as DC, and some may be AC. Their samples by phase now count, but only where current and power fit the supply's voltage:
a DC charger may label its output current L1, which at 400 V is 40% above its input current and would otherwise pass for an overdraw.
