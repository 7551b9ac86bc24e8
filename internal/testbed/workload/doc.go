// Package workload generates the fleets and event streams that benchmarks and
// fault tests run, and writes and reads them as traces. docs/workloads.md
// defines the workloads.
//
// # Events
//
// The changes of peak:
//
//   - 10%, safety cap on any circuit: A random walk within 60 to 100% of the circuit's uncapped load,
//     in steps of up to 5% of its rating. One in 50 is drawn afresh.
//   - 20%, utility cap on the depot: The same walk.
//   - 35%, priority of one charger: 0 to 3.
//   - 35%, cap on one charger: 6 A to its maximum.
//
// The uncapped load is the plugged vehicles' demand, limited by the circuit's rating and those below
// it. With --short-lived-rules, each charger cap has a new id and is deleted after 5 s, at the same
// total rate. Use it for a soak test.
//
// A flip swaps which half of every circuit's chargers has the higher priority, so every depot must
// complete cuts before it can grant increases. In turn, it is written as:
//
//  1. one fleet rule;
//  2. one rule per depot, written three times in 300 ms, each time reversing the last;
//  3. one rule per charger, in batches of up to 1,000. The rules that would mask the next fleet rule
//     are deleted 2.5 s later, which changes no target.
//
// A safety cut in flip caps a random circuit at 60 to 95% of its share of the depot's load, and is
// deleted after 1 s. --rate sets the rate of these cuts.
//
// # Trace format
//
// A trace is a directory with topology.json (a topology file) and events.jsonl, which has one JSON
// object per line:
//
//	{"format_version": 1, "workload": "custom", "seed": 1, "duration_us": 5000000, "warm_up_us": 0}
//	{"setup": true, "charger": {"id": "north-001", "demand_max_amps": 32}}
//	{"at_us": 1000, "depot": "north", "put": {"id": "cut", "tier": "safety", "scope": {"depot": "north"}, "max_amps": 20}}
//	{"at_us": 2000000, "depot": "north", "delete": {"id": "cut", "tier": "safety"}}
//	{"at_us": 3000000, "fault": "kill_controller"}
//
// The first line is the header. If workload names a built-in one, or hub_depot is set, the figures are
// those of that workload. With schedule_at_us, daily windows are shifted so that 22:00 falls on that
// offset. Every other line has one of the last five fields:
//
//   - setup: Applied before the run, in order, and not timed.
//   - at_us: Microseconds from the start of the measurement, from -warm_up_us to below duration_us, in
//     order.
//   - depot: Optional. Decides which generator sends a batch under --shard.
//   - put: A rule with its id.
//   - delete: A rule's id and tier.
//   - batch: The body of POST /v1/rules:batch: put and delete.
//   - charger: A charger's id and any fields of the simulator's PATCH.
//   - fault: storm; kill_ or pause_ with store_leader, controller, gateway or api; isolate_gateway or
//     isolate_controller.
//
// A trace is checked in full before the run, and an error gives the line.
package workload
