# Exports and watts in readings

A reading with a negative value was refused whole. It went stale, and a vehicle with a worst-case share of 0 A stopped whenever the site exported.
A meter that reports only watts needed a conversion in the user's script. The options below were compared by calculation, and only the chosen ones were built.

## Exports

The example is a rating of 14 A, `max_base_load_amps` of 12 A, `max_overload_percent` of 100, and an export of 9 A.

| Option | Chargers get | Verdict |
|---|---|---|
| Refuse the reading | 2 A, so the vehicle stops | The fault |
| Subtract the export, within the overload bound | 16 A | The chargers alone exceed the rating when the export ends, which P1 forbids |
| Take the absolute value | 5 A | Safe with a reversed clamp, but the vehicle stops at the highest generation |
| **Count it as 0 A** | 14 A | Chosen. The store clamps it, so no controller changes |

My first version accepted any export, and named the sign of an export as an assumption of P1. That was a wrong answer: a reversed clamp, or the
error code -1, hid the whole load of a site that has no generation at all. With the check removed, the simulation's failed meters overdraw a fuse.
An export is now refused beyond `max_export_amps`, which is 0 by default. Raising it is a loosening, like any other statement about the wiring.
Saving such a reading as the worst case instead was rejected: the meter's owner would get no error, and the reading would look valid in status.

## Watts

| Option | Verdict |
|---|---|
| Divide by the nominal voltage, as for a rating | Safe for a limit, but not for a load: at 90% voltage and a power factor of 0.8, the current is 39% higher |
| Convert in the api node | It lacks the voltage. A read would add a round trip to a safety cut, and race with an edit |
| Divide a total by three | A single-phase load would count at a third of its current |
| **Convert each phase in the store, at the lowest voltage and a stated power factor** | Chosen. It shares the formula of OCPP limits in watts |

At first only the converted current was saved, so the energy report overstated such a base load by 11% or more, and by 39% at the default.
A reading now also has `net_watts`, which only reports use.
