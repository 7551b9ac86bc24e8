# A site's spool of unsent records

## Problem

An offline site kept its events and energy readings in its controller's memory. A restart lost the events, and every session that the charger does not repeat.
The disk of a site is cheap flash in a shed. It may be full, hang or lose power, and none of that may delay a cut, a renewal or the reports themselves.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The disk is the queue: write, then send what has been read back | A hung disk would stop the records of a site that is online. |
| Save the collector's and the tracker's whole backlog at each change | Rewrites up to 3.5 MB of readings every 2 s, and the saved reports would share numbers with different ones that are sent later. |
| etcd's WAL, as for Raft | Preallocates 64 MB a segment, ends the process on some errors, and deletes only whole segments. |
| **The queue is in memory, and a goroutine copies its changes to Pebble** | Chosen. The controller sees a record store that answers at once. A full queue answers like a full store, so the collector's own bounds take over and the spool never drops anything. |

Pebble runs without its log, as in the record store, whose guards against a fatal error now serve both. Each change is a flush, and a table counts only once the manifest names it.
So a torn write needs no code of ours. A test cuts the power before every write, and keeps half of what is not synced.

On real processes, with every sync hanging and then with a full disk, the slowest of 8 safety cuts took 25 and 23 ms. No lease ended in 35 s without the store, and every session arrived.

## Batches

The store ignores the events of a report unless its epoch and number are the highest, so reports must go one at a time. By calculation, 12 hours at 450 chargers make about 2,500, or 8 minutes on a cellular link.
Reports that wait are therefore merged, under the number of the last.

The first idea was to merge when sending. If the reply to reports 1 to 5 is lost and the site restarts, it would then send 1 to 7, and the store would log five reports' events again.
So a report's batch is fixed when it is appended, and saved with it. A batch is sealed at its first attempt, and the disk can only have a prefix of it, which the store ignores.

A report from an epoch that the store has not reached is deferred without end. That used to end with the process. A spool that is older than its cluster would block for ever,
so the first report of a lower epoch discards it.

So is a report that is over an hour ahead of the store's clock. After a backward correction of that clock, one that was made before the site heard of it blocked all later ones for as long as the correction, also through a restart.
It now gets the date of the site's latest report when it is sent, as the collector dates its own readings then. Its energy has no price, and its base loads are dropped.

## Reports that follow another owner's

The store first kept one epoch and number for each depot, so it could not tell a late report from a repeated one. It dropped the events, and the readings of sessions without an id.
It also added a repeated report's base loads again. It now keeps the last number of each former epoch.

| Records | Option | Verdict |
|---|---|---|
| Events | Log all late ones | A reader would end on an old state, such as `unplugged` for a vehicle that charges. Repeating the present state afterwards doubles events. |
| Events | **Log those of chargers that no later owner has reported, and one `gap` for the rest** | Chosen. A charger's normal states must then be stored too, with their epoch. |
| Energy | Add each late session | Doubles the one that the successor has seen too. |
| Energy | **Insert the readings between the two owners' own** | Chosen. The successor's first session is already counted from 0 Wh, so only sessions that end before it add energy, and nothing is ever subtracted. |

A session at 300 Wh that is followed by another at 400 Wh looks like one, until the late end at 2,500 Wh arrives. Its record is then split.
In 500 random orders of up to 8 owners' reports, with repetitions, every session has its exact energy.

## A restart during an outage

A site that starts without the store has no epoch, and used to collect nothing. On real processes, three chargers each served one vehicle before the restart and four after it.
The firmware that keeps one ended session had 2 of its 5 sessions recorded, and the firmware without session ids had 1. Each had 2 of its 10 events, and the OCPP charger had 4.

| Option | Verdict |
|---|---|
| Save the reconciler's input, and run a reconciler that may not grant | One wrong condition would let a second owner grant (D8). |
| Save the chargers' statuses, and replay them into the next epoch | If another owner has served the depot meanwhile, old states would follow newer ones under the highest epoch. |
| Give reports without an epoch an order of their own in the store | A new format, for what late reports already do. |
| **Continue the reports of the previous epoch** | Chosen. The store needs no change. |

The spool has a `ReportingState`: the two epochs, the labels and time zone, the bound native devices, the vehicles and the tariff. It is saved in the same Pebble batch as the reports.
The `observer` runs the owner's collector and tracker on the statuses of chargers that no claim lists. It has no ledger and no path to a charger.
The gateway still closes those connections, so that a charger can find a central gateway. Each reconnect, 2 to 4 s later, brings a `Status`.

The store ignores a report whose number it has seen, and the disk may lag behind what was sent. So the numbers start at the observer's start in Unix microseconds, and no counter is saved.
A clock that has lost its time starts at the latest date in the spool.

An OCPP charger is refused and keeps its queue, so it lost no energy. It lost events also without a restart, because it sends several sessions between two rounds of the tracker.
The collector now lists the sessions whose ends it has seen, and the tracker reports those that no round has had.

## What remains

- The changes of the last 2 s before a crash, as at any takeover.
- If another owner reports first, the spooled events of what it has reported become a `gap`.
- While the process is down, a native charger is as cut off. A session that begins and ends in that time has its energy if the firmware still lists it, and no events.
- A machine that boots with a wrong clock and without NTP dates its readings wrongly until it reaches the store. Their amounts are right.
