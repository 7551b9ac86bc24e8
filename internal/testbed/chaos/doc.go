// Package chaos injects faults into a local cluster under load, and checks the
// recorded history against the promises and against what each fault may cost.
// docs/chaos.md lists the faults.
//
// # Expectations
//
// violation_count covers the verifier's promises and these checks. P4 applies from 1 s after each
// recovery until the next fault. An outage is old-disk-election, a majority loss or power-loss.
//
//   - recovers_by_itself (all faults): Within 60 s of the repair, all nodes are ready, writes succeed
//     without a backlog, and every charger has answered on time and reached its target.
//   - history_covers_rules, history_shows_excesses, history_invents_nothing (the whole run): From 50 ms
//     after each activation, the exported cap history has every rule, and every excess that the
//     verifier finds, or a gap. A lasting excess or gap on record has a cause.
//   - no_crash (all faults): No process exits by itself.
//   - no_failed_write (all but outages and restart-all): Every write of the workload succeeds within 10
//     s of retries.
//   - no_lease_expiry (all but outages): No lease expires, except of the chargers that the fault
//     impairs.
//   - converges_within_1s (kills, pauses, restarts, partitions and disk faults of one server at a time, and zone-loss): P7:
//     in each second until 2 s after the recovery, convergence has a p99 of at most 1 s.
//   - safety_cuts_within_1s (abuse, zone-loss): No safety cut takes over 1 s.
//   - no_healthy_controller_expires (zone-loss): No controller of another zone times out.
//   - no_limit_change (takeover, edits, restarts): No limit changes in the depots without load.
//   - slow_chargers_converge (slow-chargers): Each reaches its target within 60 s.
//   - clean_exit_on_sigterm (restart, rolling-restart, site-restart, site-offline-restart): The process exits with code 0.
//   - writes_refused_within_5s (majority losses, old-disk-election): Each probe gets 503 or 504 within
//     5 s.
//   - fallbacks_within_30s (majority-loss): 30 s after the loss, every charger is at its fallback, or
//     has a lease if its depot has a site node.
//   - status_names_the_outage (uplink-outage): The depot still has fallbacks. Its status bounds them, and
//     says since when it is offline. In site-outage, the status has that time and the offline limit.
//   - depot_moves_with_its_site (site-death, site-spare, site-removal): The site gets its depot back. Without
//     site_node, a central owner has all of its chargers.
//
// The run ends early after a crash or a missed recovery.
//
// # Mechanisms and limits
//
//   - Partitions need no privilege. Each store and controller listens behind a TCP proxy in the chaos
//     process, which tells nodes apart by their --source-address. A blocked direction holds data and
//     closes back, as packet loss does. The proxies add latency, so use bench for figures. With
//     zones there are no proxies, and a partition drops packets.
//   - Clients always reach the api nodes, and chargers the gateways. The simulators impair charger
//     links.
//   - slow-disk puts each store on a loop device, and needs root, mkfs.ext4 and mount. Otherwise the
//     mix leaves it out. If chaos itself gets SIGKILL, run fsfreeze --unfreeze and umount on the
//     stores' data directories.
//   - power-loss keeps the page cache, so it drops no unsynced write. That takes separate machines.
package chaos
