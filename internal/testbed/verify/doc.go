// Package verify checks a recorded history against the promises P1 to P5 and P8, and
// computes the benchmark figures. docs/history.md defines those.
//
// It shares no code with the controller. Its topology, rules and allocation are
// a second implementation, so that one mistake cannot pass in both.
//
// Check loads the events (load.go, cutoff.go), puts them on one clock (clocks.go),
// orders the writes by version (rulelog.go) and checks P2 (durability.go). Then, for
// each depot in parallel, it checks P3 and P5 (charger.go), P1 (exposure.go,
// caps.go), P4 (convergence.go, slow.go) and P8 (stops.go, expiries.go, pauses.go).
//
// # Checks
//
//   - P1 ratings: On each circuit and phase, the sum of true exposures is within the rating. Each
//     exposure is within max_amps.
//   - P1 base_loads: The same beside the maximum base load once no reading is valid, and until then
//     beside the lowest reading of the last 30 s.
//   - P1 raising_grants: A grant that raises an exposure leaves the charger and every ancestor within
//     the caps at the grant's rule_version, or within a later value of the rule that was already
//     submitted.
//   - P1 enforced_caps: From a 200 to ?wait=enforced until the next write of that rule is sent, the
//     exposure is within the cap.
//   - P1 scheduled_caps: The same from a scheduled start, if the cap's chargers were reachable for 5 s
//     outside faults since it was saved, within 24 h. For an acknowledged OCPP charger those must be the
//     last 5 s before it has to settle, and an uncontrolled one promises nothing.
//   - P1 totals: Both of those for the sum over a total's depots. The history does not show budgets, so
//     P4 and P8 skip these depots.
//   - P1 restore_increases: No grant raises an exposure between the markers restore and
//     restore_confirmation.
//   - P1 offline_draw: In a depot with a site node, from one lease and the settle time after an uplink_cut marker until its
//     uplink_repair, the exposures and the maximum base load are within each offline limit.
//   - P2 read_back: A read returns every write that was acknowledged before it, or a later one.
//   - P2 read_content: A read returns the content that was written under that version.
//   - P2 refused_writes: No read returns a write that was refused with 4xx or 503.
//   - P2 version_order: Versions are unique, and follow real time across all rules.
//   - P2 linearizability: The requests for each rule id are linearizable, by Porcupine.
//   - P3 grant_order: Within a boot, (epoch, sequence) never decreases. Nor does the boot id.
//   - P3 rule_version_order: A charger's rule version never decreases, across boots too.
//   - P3 rule_version_exists: No grant has a version whose write was not yet sent.
//   - P4 p99: The convergence p99 of the changes outside faults is at most 1 s.
//   - P4 changes_converge: Every change and every vehicle's arrival converges by the end, also one made
//     during a fault.
//   - P4 final_limits: At the end, no charger has been away from its reference target for more than 5
//     s.
//   - P4 slow_chargers: A charger that answers within 15 s and loses nothing reaches its share within
//     four answers and 5 s.
//   - P5 lease_expiry: A charger is at its fallback 30 s after the last grant that it applied was sent.
//   - P5 boot_limit: A charger boots at no more than its last fallback or lowest step, and a new one at
//     0 A.
//   - P5 granted_limit: Every limit, fallback and version that a charger holds comes from a recorded
//     grant.
//   - P5 fallback_minimum: A fallback is 0 A or at least the vehicle's minimum.
//   - P5 offline_limits: No fallback rises so that those in force exceed an offline limit beside the
//     maximum base load. For P4, an idle charger below such a limit may hold more than its target.
//   - P5 fallback_raises: The fallback of a native charger below one rises at most 50 times in 24 h, except at a site.
//   - P8 needless_stops: No grant or step stops a reachable vehicle that had room under the worst caps,
//     demands and unreachable chargers' exposures of the last 5 s. Under a safety cap all exposures
//     count. Near a fault they do too, and for 36 s. From 9 s into a fault, a site's offline limits count as caps.
//   - P8 needless_expiries: No lease of a charger without loss expires in a takeover if it answers within
//     11 s, or in faults of up to 10 s if it answers within 2 s.
//   - P8 min_pause: No vehicle that its owner has stopped is restarted within min_pause_seconds.
//
// A charger's true exposure is the highest of its limit in force or within settle_seconds, its
// fallback, and every sent grant, less its passed steps, that it could still accept: one for its
// current boot, with a higher (epoch, sequence), and not expired on its own clock.
//
// A grant raises an exposure if it exceeds the true exposure, or the limit of its owner's previous grant.
// A grant with requires_idle that the charger has discarded for a vehicle is no previous grant.
// The first kind is exempt for a renewal of what its owner still had to count: the Status that it echoes in
// seen_clock, and the earlier grants which that Status does not acknowledge, for 31 s after they were sent.
//
// A change is outside faults if its first second does not overlap the time from a fault_start marker
// until the recovery time after its fault_end. The two checks of the end need the last 1 s and 5 s to
// be outside faults.
//
// # Writes with unknown outcome
//
// A write without a reply, or with a 5xx other than 503, may or may not be saved. If a read returns it,
// it gets that version and counts as saved. Otherwise P1 allows the higher of the two caps, and the
// depot's reference targets are undetermined until a later write or read of the rule settles it.
// Changes in that time count in unmeasured_change_count.
//
// # The reference
//
// A charger's input takes effect in the reference when the charger records it. A write takes effect at
// the latest time at which it can have been saved, which is the first reply or grant with its version
// or a later one. Its latency still counts from its scheduled send time, but utilization and
// mismatch_fraction compare with the saved rules, and so leave out the wait for the commit.
//
// Controllers record the ranks and ceilings of their charging plans, which count as operator rules from then on
// (plans.go). A plan must converge like any change, but is in no latency figure. P8 lets it pause only a vehicle
// without a fallback or a floor, and only by a ceiling of 0 A or for what the earlier ranks can draw.
//
// # A running cluster
//
// The files of a running cluster end at different times, so an event can lack its cause. verify checks
// such a history up to the cutoff, the last time that all files cover, and counts the later events in
// skipped_event_count and in a warning. The cutoff is the earliest of these times, less clock_error_ms:
//
//   - Open in a process on the verifier's host: The start of verify
//   - Open in a process on another host, or unclosed and verified with --running: Its last event
//   - Either, with a write in flight: That write's scheduled time, which a write_start marker records
//     before the write is sent
//
// A write that was sent before the cutoff keeps its later reply. If a client was active after the
// cutoff, load_cut_off is true, changes_converge leaves out the unconverged changes of the last 5 s,
// and bench fails. A history without an open file has no cutoff.
//
// A copy or an export of an open file looks like that of a killed process, so it needs --running. A
// process that really was killed then puts the cutoff at its last event.
package verify
