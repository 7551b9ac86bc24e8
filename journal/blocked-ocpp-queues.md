# Vehicles behind an OCPP charger's blocked queue

## Problem

A stop is answered only once a majority of the stores has it. A charger with a single queue then sends no call for the whole outage, and so cannot report its next vehicle.
The site assumed one. Each departure left a share unused, and in 1 of 3,000 simulated outages the assumed vehicle paused a real one.

## Options

| Option | Verdict |
|---|---|
| Answer from the site's [spool](site-spool.md) | One disk in a shed is no majority, and the charger deletes the message that it has an answer to. |
| `TriggerMessage` | Already sent. The triggered status is a call, and waits in the same queue. The answer to the trigger is `Accepted` with and without a vehicle. |
| Give an assumed vehicle only its minimum | Frees most of the share, but a real van would charge at 6 A all night, and nothing would show it. |
| OCPP 1.6: write a `TxProfile`, which must be rejected without a transaction | Not built. It has no id to name while the start is unanswered, so a rejection proves nothing. An accepted one is a write to flash each second, and on some models overrides the lease. |
| OCPP 1.6: `ReserveNow` or `ChangeAvailability`, whose answers differ by the state | Not built. Each locks drivers out exactly when the connector is free. |
| **OCPP 2.0.1: read the EVSE's `AvailabilityState`** | Chosen. It is an answer and no call, and it changes nothing. |
| **Both versions: admit an assumed vehicle last** | Chosen. It had been given the previous vehicle's energy for that purpose, which a reconnect lost. |

So OCPP 1.6 has no safe way: none of its read-only answers depends on whether a vehicle is there.

## Gain

In `bench offline --sites`, where half of the OCPP chargers use 2.0.1, the utilization at an offline limit of 100% rose from 97.8 to 98.6% at 85% occupancy, and from 96.9 to 98.1% at 30%.
That is one run for each of the two faults, against the published figures of an earlier build. Arrivals wait 15.5 s as before. The order removed the stop of seed 200343, and 1,500 new outages had none.

## A wrong "Available" strands a van

Firmware could keep only the operative state in that variable. So the gateway believes `Available` only from a charger that has once answered `Occupied`, and asks for that during a transaction.
The first version asked after a status `Occupied`. For a vehicle that arrives in the outage, that status waits behind its start, so the proof never came.

Until a new connection has its first answer, the demand is unknown and the owner keeps the previous one. A charger that is disconnected every 17 s would otherwise cut its neighbours each time.

Only sites ask. A central owner cannot grant in an outage of the store, and 20,000 reconnects would each pay for one more call.
