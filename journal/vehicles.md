# Pauses, paced increases and measured current

## Problem

One bouncing connector stopped and restarted its neighbour 20 times in 10 s, and a busy depot stopped one van 149 times in a minute. OCPP firmware writes each
profile to flash. And a limit was trusted even when the charger's own meter contradicted it.

## Where the waiting goes

| Option | Verdict |
|---|---|
| Delay the grant in the delivery machine | The target stays reserved, so nobody else gets that current. |
| A rule of the allocator, with memory | The allocation is no longer a function of its inputs, and three checkers would have to repeat the memory. |
| **Lower the demand before the allocation** | The allocator is unchanged, and the verifier derives the same bound from the limits in force. |

A pause starts when the stop is sent, and again when it is in force. Otherwise a restart could follow a stop that is still on its way. It belongs to the charger and
not to the session, because a bouncing connector looks like a new vehicle.

Its end is stored by the store's wall clock. No fuse depends on it, and a remaining time would need a write each second for every paused vehicle, or start anew with each takeover.
The time of the latest increase is not stored: a takeover costs at most one more write to flash.

A paced charger gets no partial increase while it charges. Its first 1 A would lock it for the whole interval, its neighbours would take the rest back, and
that would lock them in turn.

## Overdraw

A reading may be older than the latest decrease, and an OCPP timestamp comes from the charger's clock. So one reading counts only 10 s after the latest decrease.
In a busy depot decreases can be closer than that, so two readings 3 s apart count too, if both exceed every exposure between them.

Recovery by good readings was rejected: a charger that ignores its limits looks obedient once its vehicle has left. An admin resets it.

The margins (10%, 3 A, one minute) are estimates. No physical vehicle was measured.
