# Counting each watt-hour once

## Problem

Sessions and each depot's quarters of an hour must survive takeovers without a lost or doubled kWh. A controller has no disk, may freeze and resume after its successor has started, and must not wait for the record store.

## Options

| Option | Result |
|---|---|
| The owner sums each quarter, and writes the sum with its epoch as a fence | Not built. A new owner needs its predecessor's last reading of every charger, so it must read the record store before it can count, and a crash between a reading and its write needs a second protocol. |
| The sums travel in `DepotWrite` through the control log, like the cap history | Not built. 60,000 running sessions would add about 1,000 readings a second to the log that safety cuts use, and their cursors to every snapshot. |
| The gateway writes, since it sees the samples | Not built. A native charger has two paths, and the gateway knows neither the tariff nor the vehicle registry. |
| **The owner reports absolute readings, and the record store's state machine keeps the maximum of each session** | Chosen. A maximum does not depend on order or repetition, so there is no fence and no hand-over. |

## What the first version got wrong

`TestTakeoversLoseAndDoubleNoEnergy` and its neighbour run a connector for four hours against the real collector and store, with lost, late and repeated reports. They found two faults at once.

- A vehicle that paused shortly before the end of a quarter had its last rise spread into the next one: 606 Wh instead of 890. The store divides a rise evenly since the previous reading that it has, so the owner must send the readings on both sides of each boundary, and the last one of a pause.
- The register was compared only with the session just before. If that one was first seen after its end, it had no register, and a session that nobody had seen stayed uncounted: 20,000 Wh of 26,750. The comparison now reaches back to the latest session with a register.

The first run on real processes found a third, for firmware without session ids. The owner was killed before it had reported a new session's 0 Wh, so the store took 4,000 Wh after an end at 2,500 Wh for a vehicle that had resumed. A rise of over a minute's energy after an end is now another session.

A fourth doubled energy. A former owner's report was repeated after the next owner had reported the depot but not yet the connector, and so revived a session that the store had forgotten. Each connector now remembers the number of its latest report too.

With these fixed, all quarters are exact in 50 schedules with outages of the record store, and the sum equals the register in 300 with takeovers and a charger that is cut off.

## Later faults

**Registers of idle connectors.** The register was reported only with a running session. So a session that passed unseen before the first reported one was lost, and a missed end stayed uncounted until the next vehicle came.
The schedules had hidden both, because their faults began after two hours and they ended with a running session. With faults from the second step, the first seed lacked 1,050 of 23,160 Wh.

An owner now also sends a native connector's register before its first session and after each. The first version placed that register among the sessions by its time. But a Status that has waited in a gateway is dated by its arrival, 50 s late in one run.
So the reading names the session that it follows, and the store keeps it with that one. The same late date had left no time for the missed energy, so that a register passed for another meter's. That test now counts from the previous register.

**Two OCPP sessions as one.** With one tag for all vehicles and the stop reason `Local`, only the status `Available` separates two sessions. A stop is answered once the store has it, but that status at once.
If the connection then ends before the handover is saved, or while a backlog keeps the session open, the next one takes a prompt start for the same vehicle's.

| Option | Verdict |
|---|---|
| Answer the status only once it is stored | Most chargers do not repeat a status, and in an outage it would block their queue and hide the next vehicle. |
| Never continue a session whose end is from the handover | Splits the session of each vehicle that resumes hours after a reconnect, which is far more common than a lost departure. |
| **Do so only in the first minute of a connection** | Chosen. A connection asks for the status, so it misses a departure only if the next vehicle is already there. That vehicle starts soon. |

## Smaller decisions

- **Retention counts days that have records, not their age.** A clock that is a year ahead would otherwise delete the history. Keys start with the day, so a day is one range deletion.
- **Cost is fixed when the energy is counted.** Dated prices are replaced daily, and a report of last month must not change with them.
- **Labels are stored once for each change,** not in each record, and a limited token is judged by those of the record's time.
- **Firmware without session ids needs the order of its readings,** since only a fall of the energy shows the next session. A later epoch first fenced those readings. They are now [inserted before its own](site-spool.md#reports-that-follow-another-owners).
