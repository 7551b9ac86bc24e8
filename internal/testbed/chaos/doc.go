// Package chaos injects faults into a local cluster under load, and checks the
// recorded history against the promises and against what each fault may cost.
// docs/chaos.md lists the faults.
//
// # Mechanisms and limits
//
//   - Partitions need no privilege. Each store and controller listens behind a TCP proxy in the chaos
//     process, which tells nodes apart by their --source-address. A blocked direction holds data and
//     closes back, as packet loss does. The proxies add latency, so use bench for figures.
//   - Clients always reach the api nodes, and chargers the gateways. The simulators impair charger
//     links.
//   - slow-disk puts each store on a loop device, and needs root, mkfs.ext4 and mount. Otherwise the
//     mix leaves it out. If chaos itself gets SIGKILL, run fsfreeze --unfreeze and umount on the
//     stores' data directories.
//   - power-loss keeps the page cache, so it drops no unsynced write. That takes separate machines.
package chaos
