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
| **Count it as 0 A** | 14 A | Chosen. The api node clamps it, so no stored reading and no controller changes |

The cost is that a reversed clamp, which used to be refused, now hides its load. P1 names that assumption.

## Watts

| Option | Verdict |
|---|---|
| Divide by the nominal voltage, as for a rating | Safe for a limit, but not for a load: at 90% voltage and a power factor of 0.8, the current is 39% higher |
| Convert in the api node | It lacks the voltage. A read would add a round trip to a safety cut, and race with an edit |
| Divide a total by three | A single-phase load would count at a third of its current |
| **Convert each phase in the store, at the lowest voltage and a stated power factor** | Chosen. It shares the formula of OCPP limits in watts |

The cost is that only the converted current is saved, so the energy report overstates such a base load by 11% or more, and by 39% at the default.
