// Package chargeplan decides which vehicles of a depot charge first, so that each has its energy by its
// departure, and forecasts which will not. It is pure: no I/O, no clock, and equal snapshots give equal plans.
//
// A plan only feeds the allocator, so it cannot exceed a cap:
//
//	plan := planner.ComputePlan(snapshot) // Every Interval and after events, outside the depot's lock.
//	overlay.SetPlan(plan)
//	allocator.Allocate(overlay.Apply(now, limits, demands, fixedAmps), demands, fixedAmps, targets)
//
// # Method
//
//  1. Needs (need.go). A declared need is an estimate. Finished sessions calibrate it, and a
//     vehicle's taper or state of charge replaces it near the end.
//  2. Shedding (shed.go). A maximum flow over the tree and time (network.go) tests whether all needs fit, one phase at a
//     time. If not, the largest needs in the minimum cut are served last, until the others fit.
//  3. The objective (objective.go). Only if nothing is shed, further flows give a budget for each quarter of an hour.
//  4. The order (order.go): the operator's priority, then the departure less most of the charging time.
//     A vehicle in its taper gets only its steady current (steady.go). So does each at first, in a depot that keeps its limits offline.
//  5. The forecast (forecast.go) simulates that order on the real phases.
//
// journal/charge-planning.md has the alternatives and their figures.
//
// # Guarantees
//
// Overlay keeps these for any caps and demands, also those that changed after the plan:
//
//   - A vehicle keeps its protected current as far as it would have that without a plan. That is the operator's floor, the
//     charger's fallback unless the depot has a site node, and its minimum if it cannot resume.
//   - Beyond protected currents, a higher priority is served before a lower one. A positive priority is never deferred.
//   - A vehicle without a rank or a usable departure gets at least its equal share.
//   - A vehicle with an unusable need keeps its rank, and is never deferred or shed. Unusable prices or limit changes defer nothing.
//   - A plan stops deferring after CeilingLifetime, and gives way to equal sharing after Lifetime.
//
// # What a caller must do
//
//   - Plan again after an arrival, and after a change of a departure or a cap. Pass the latest plan as Snapshot.Previous.
//   - Call Overlay.RemoveSession when a vehicle unplugs, and Overlay.CloneFor after an edit.
//   - With an objective, list every vehicle that is still to come as an expected session. Otherwise its capacity is given away.
//   - Allocate again when a plan reaches CeilingLifetime or Lifetime.
//   - Take Snapshot.Limits from before the overlay, and pass a measurement only once the vehicle has followed its limit.
package chargeplan
