# How much a meter may free

## The problem

A meter reports a load only once it flows, and a charger that is cut off hears nothing for up to 10 s. With a rating of 250 A, a
`max_base_load_amps` of 150 A and a reading of 0 A, the chargers had 250 A, so a rise to the maximum put 400 A on the fuse, which is 160%.
A load that had once exceeded the stated maximum was forgotten with the next reading, so the same excess could recur every night, for up to a lease.

## Where the bound applies

| Option | Verdict |
|---|---|
| Count each reading as at least the maximum less the overload | Not built. The base load also counts under caps, so a cap of 100 A beside a measured 20 A would have left 25 A instead of 80 A, although no fuse is near its rating. Status and the cap history would show a load that does not exist. |
| Lower the circuit's cap as the reading falls | Not built. The worst-case shares subtract the maximum from that same cap, and would count the reading twice. |
| A separate bound on the chargers' sum: the rating with its overload, less the worst-case base load | Chosen. It is one more term in `policy.Limits.Caps`, by which the allocator divides and the authority admits increases. It does not depend on the reading, so no timer or step is needed. |

The bound is never below the worst-case share, so a circuit without a meter is unaffected. It uses each circuit's own worst case, which includes
its children, so a meter on a sub-panel cannot overload an unmetered transformer.

A lowered rating reads `enforced` once it holds beside the reading. A charger that is cut off may then still be above the new bound until its reading ends.
The simulation's continuous check therefore uses the highest rating so far, and a second check judges every increase by the present one.

## A load above the maximum

| Option | Verdict |
|---|---|
| Forget it with the next reading | The earlier behaviour. The bound would go on resting on a maximum that is known to be false. |
| Keep every high reading until a reset | Not built. One wrong sample of 5,000 A would stop the depot until an admin wakes up. |
| Keep what two successive readings both show | Chosen. At one reading a second it misses only a load that lasts under 2 s. |

The store computes it and carries it from reading to reading, so it survives takeovers and backups like the reading itself. It never raises the worst case
at the moment that it is set, because the first of the two readings has already done that; it only keeps it from falling.

A reset of a working meter could not simply store a new reading: owners date a reading from its revision, so a copy would extend it, and an empty one would cut
every charger to its share for a second. It marks the stored reading instead, and the next one does not inherit.

## OCPP chargers

An OCPP limit cannot end with a reading, so these chargers had only their worst-case shares. In one trial they left 1,100 of 2,800 A unused.

| Option | Verdict |
|---|---|
| Take the reading for the worst case on such a circuit | Not built. Fallbacks, offline limits, totals and secured caps all rest on the worst case, and each would need the old one back. |
| Give the OCPP grant a step that its lease's end takes | Not built. A successor assumes that every such step is taken within 10 s, so the takeover and the restore would need a second kind. |
| **Let the worst-case shares exceed the rating by its overload** | Chosen. It is one more value in the policy, and caps keep their exact promise. The cost is that a cap leaves these chargers only the worst case. |

The shares had also bounded the fallbacks. Fixed fallbacks fit the rating by validation, but a charger whose clock is unknown keeps its whole limit, and
a fallback below an offline limit follows its share. So a grant now also checks what outlasts the leases. Beside an observed maximum the fallbacks may not all fit, and
then went to whoever asked first (10 of 5,000 schedules missed the reference). The option is suspended then instead.

My first version of that check let a charger keep its fallback exposure without headroom. After a takeover that is its stored ceiling, which may never have been
granted, so three fallbacks of 9 A stood where 21 A fit (1 of 3,000 schedules with offline limits). Only a reported fallback is kept now.

These schedules also found an older needless stop. Cuts to a lowered overload bound leave no cap pending, so the sum ceiling stayed at its value from before them.
A successor beside a silent charger took the bound for exceeded, and paused two vehicles. The next write now lowers that ceiling.

## A wrong guess

I first reported an increase past the bound as a violation of P1. Two of 3,000 edit schedules then failed, both beside a charger that ignored its limits before any owner could know.
Like the same check for caps, it is a rule of admission, and holds only for chargers that follow their limits.
