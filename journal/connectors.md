# What chargers report of their connectors

## The problem

Status knew stations and their demand. 80 buses at twin stations read as 40, and nothing named a vehicle. The planner needs each vehicle's energy, and the energy records need
a session's identity to outlast a takeover and a change of gateways. An empty connector in `Preparing` also kept a real vehicle paused, because its 0 Wh ranked first.

## Sessions

| Option | Verdict |
|---|---|
| One session for each OCPP transaction | A model that ends its transaction at 0 A would restart its vehicle's energy at each pause. |
| Derive sessions from the connector's state | That follows the present, and discards the queued messages of vehicles that have left. Their energy would be lost. |
| A log of its own, driven by the transaction messages | Chosen. Those arrive in order, also after a time offline. The connector only says when the vehicle has left. |

The id is a hash of the start message and the previous id, so a start that is repeated to another gateway gives the same one. The handover carries it, and changes only at starts and ends.
A new connection holds its events until the handover has arrived, because a running transaction would otherwise pass for a new session.
One message type serves both protocols, so the owner has no OCPP case. Native firmware pays for it only if it sends it.

The allocator's `session_energy_wh` is still summed by `metering`, which works before the handover too.

## A connector that draws nothing

| Option | Verdict |
|---|---|
| No demand after a timeout | An idle charger gets only its fallback. A station that starts its transaction only once current flows would never start, and a driver who shows the tag late would start at 0 A. |
| That, with a new offer now and then | Each offer pauses a neighbour. |
| Keep the minimum, and rank last | Chosen. Nothing is paused for it, and it still starts by itself wherever there is room. It costs the neighbours its 6 A. |

Only the first two were reasoned through. With the third, the neighbour in the reported case charges after about a minute, where it used to wait for ever.

## Kilowatts

A power in a topology file becomes a current when the file is read. Storing it would let an edit of `voltage` raise a rating unnoticed.
An AC charger takes no power: 22 kW is 31.9 A and 7.4 kW is 32.2 A, so no direction of rounding gives both their 32 A.
