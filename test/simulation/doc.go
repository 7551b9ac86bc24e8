// Package simulation runs the store's state machine, reconcilers, gateway routers
// and the reference charger on a seeded clock and network, under faults. An oracle
// checks safety after every event, and convergence once the faults have ended.
//
// A schedule is a function of its seed alone. docs/simulator.md has the commands.
//
// A failure prints its seed and the end of its trace. Grant(5.1 v9, 7/0 A, …) is epoch 5, sequence 1,
// rule version 9, a limit of 7 A and a fallback of 0 A. c0/4 is device 4, which uses the charger id c0.
//
// Each seed draws any combination of the Features: meters, totals, OCPP chargers, the second path,
// chargers that ignore their limits, and min_pause_seconds. Scheduled caps are in all schedules.
//
// # Faults
//
//   - Chargers: Loss, duplication, reordering and delays of up to 70 s in each direction; reboots;
//     disconnects; apply delays of up to 11 s; slow links; settle times; firmware without steps; clock
//     drift of ±1%; a second device under one id.
//   - Gateways: Restarts, pauses, superseded frames.
//   - Controllers: Restarts, drains, pauses, frozen clocks, drift of ±1%, deposed owners that keep
//     running with some of the chargers.
//   - Streams: Stalls and partitions, also one way.
//   - Store: Leader changes through a snapshot, loss of the majority, depot writes that are lost,
//     duplicated or committed late, restores, clock jumps.
//   - Configuration: Caps, also scheduled and daily ones, priorities, floors, ratings and fallbacks;
//     adding, removing, moving, rephasing, retiring and isolating chargers; moving, renaming, swapping,
//     inserting and merging circuits; renaming and deleting depots. The oracle judges by the wires, not
//     by their ids.
//
// # Checks
//
// A device's exposure is the highest of what its vehicle may draw, its stored fallback, and every grant
// that was sent and that it could still apply, lost ones included.
//
//   - P1 (every event): On each circuit and phase, exposure and base load are within the rating. A
//     lowered rating, cap or total counts from when any owner, even a deposed one, reports it as enforced,
//     and a secured one from its start. Once the store knows that a charger ignores its limits, only later
//     reports count, and they must include its maximum. Nothing rises after a restore. An error that all clocks
//     share after a reboot of all stores leaves only the ratings and the caps without a schedule. After a correction, a secured
//     cap or total holds from its start by the slower of the two clocks. A restore withdraws every report on a scheduled
//     cap or a total. Only two sequences require a cap that was secured before it to hold.
//   - P3 (every event): A device's rule version never decreases, across reboots too.
//   - P5 (every event): 30 s after its last delivered Status or the store's last confirmation, a device
//     is at its fallback. No reboot raises a limit.
//   - ceilings (every event): The store counts each device where it is wired, at no less than its
//     exposure.
//   - admission (every grant): No grant raises an exposure under an exceeded cap that its rule version includes.
//   - status (every second): A secured cap stays secured, and no obedient charger counts as overdrawing.
//     In stories, an enforced cap stays enforced.
//   - history (at the end): The cap history has a gap or an excess of at least the true size for every
//     instant of every excess, and no excess above all limits and base loads of its time.
//   - P4 (25 s after the last fault): All drains have ended, all caps are enforced or secured, and
//     every charger holds its reference target and fallback. Slow chargers get six answers more.
//   - P7 (one story): A safety cut takes the second path around a frozen gateway.
//   - P8 (every stop, lasting pause and expiry): Some combination of the recent rules, readings, demands
//     and exposures of unreachable chargers leaves the vehicle no room. Under a pending safety cap, those
//     of slow chargers count too. A lease expires only after a fault on the charger's path, or in a
//     takeover if the charger needs over 11 s to answer. In stories, a restart of up to 10 s expires
//     none either if it answers within 2 s.
//
// # Plan schedules
//
// TestPlanSchedules adds departures, defaults, objectives and a planner that may stall. The ranks and ceilings of each
// plan count as operator rules for P4 and P8. The reference itself keeps a vehicle at its fallback, and one without
// a departure at its equal share. Under a total, P8 allows a plan to pause any vehicle without a fallback or floor.
//
// # Offline limits
//
// The TestOffline tests draw offline limits, change them, and cut whole depots off. They add these checks, by the devices' true fallbacks:
//
//   - P5 (every grant): A higher fallback fits each offline limit beside all fallbacks that the other devices have or may still get (S19).
//     Without an edit, their sum is within the limit after every event.
//   - P4 (two minutes after the convergence): The fallbacks are within the limits, and the vehicles keep 95% of what they could.
//
// # Site nodes
//
// The TestSite tests delegate depots to site nodes. They cut, stall and flap uplinks; pause, restart and replace sites; and add
// and remove site_node. A charger may reach any gateway. They add these checks:
//
//   - P5 (every event): One lease after a site's last confirmation, its depot is within the offline limits (D4).
//   - P4 (TestSiteOutageSchedules): Through an outage of minutes, each charger holds exactly its reference target under those limits,
//     by the site's latest plan. An arriving vehicle gets current within 1 s, plus two answers of the slowest charger, and 2 s beside OCPP chargers.
//   - P8 (the same): A vehicle that has room both online and offline never stops while the link flaps, fails or returns.
//
// # Edit schedules
//
// TestEditSchedules runs each kind of edit in edit_kinds.go on a native and an OCPP charger that is connected,
// cut off or draining. A takeover follows, or the restore of an earlier or later backup with the documented
// steps. These schedules check P1 and P3, by the true wires and by what each profile really allows.
// An edit that corrects a wrong description ends the earlier reports, and each later one must be true. After a restore,
// reports count once the former owners have sent their lost epochs, as in an api node. TestLateEditSchedules also holds each
// edit back from the owners while the load changes, and each report of an owner that has the edit must be true.
//
// -mutations removes one clause of a safety rule at a time, and each must cause a violation in a schedule
// that the unchanged code passes. A clause that random faults rarely need gets a sequence of its own in races.go.
//
// # Not simulated
//
//   - Raft is reduced to its effects on a linearizable log. Sockets, goroutines and the code around the
//     core in internal/controller, internal/gateway and internal/store are modelled from their
//     contracts; ampgrant chaos runs the real ones.
//   - Time zones, label scopes, percentages and batches of rules, which the state machine's tests
//     cover.
//   - Outside the edit schedules, a restore from a backup that predates a change of the topology or the
//     binding of a device; with OCPP chargers, a change of any charger's position or device; and with
//     those or with meters, a change of a circuit's parent or id.
//   - With OCPP quirks, every check but P3, panics and the draw under one cap. In the three cases in which
//     a station follows no limit, that draw is not checked from then until the faults have ended.
package simulation
