# Resuming a transaction that has ended at 0 A

## The problem

Some chargers end the transaction at 0 A. v0.4.0 restarted it under the driver's id tag. OCPP has no conditional start, so that call can reach the next vehicle, and the first driver then pays.
Proving that the vehicle was the same took triggered statuses and measured silences. A stalled link still defeated the proof, and a reconnect or an outage of the CSMS stranded the vehicle.

## Options

| Option | Verdict |
|---|---|
| More evidence before replaying the driver's tag | No evidence covers the time between the sending of the call and its execution. |
| Never resume with a CSMS | A cap would end the charge of such a model for the night. |
| Keep the transaction at 0 A | Chosen where a setting does that, which is `TxStopPoint` in 2.0.1. OCPP 1.6 has none, so `charger qualify` holds 0 A for 60 s and declares the result. |
| Resume under a tag of the depot | Chosen for the rest. A mistake costs the depot, never a driver, so no proof is needed. Four scripts that stranded a vehicle now resume it, three of them after 2 s. |

Without the tag, such a charger is paused last within its priority. A default tag was rejected, because the CSMS must know it and somebody must agree to pay.

The first version let a remote start that had reached the next vehicle run. An unauthorized vehicle then charged at the depot's cost, so the gateway now stops that transaction.
A vacancy counts as a change of vehicles only after 3 s, because some models report `Available` while they execute the start.

## One transition table

A transaction's state was a set of booleans, and each veto had a flag. It is now one phase in `connector`, which changes only through a table of phases and events.

## Quirks that are still learned

A model declares its trust, settle time, unit, limit mode and behaviour at 0 A, and the defaults assume the worst. Three quirks are still learned from its behaviour. None of them can raise a limit above its grant.

| Quirk | Cost of assuming it for every model |
|---|---|
| It splits its limit among its vehicles, and suspends those below 6 A | With the default `limit_mode`, a station would need 24 A for two vehicles and 96 A for four, or stop them all. `min_amps` declares it. |
| It disconnects if a call overtakes another | Each cut could wait 10 s behind a call of the CSMS, instead of 0.5 s. |
| It disconnects at `GetCompositeSchedule` | No charger's clock would be read, so no lease would free current. |
