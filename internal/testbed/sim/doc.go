// Package sim runs thousands of simulated chargers in one process. Each has its
// own TLS connection, clock, device key and persistent state, and runs the logic
// of package charger. An HTTP API plugs in vehicles and injects faults.
//
// A few event loops serve the sockets and timers of all native chargers. Each also costs
// one goroutine, which sleeps while it is connected. The goroutine that causes a
// Status also writes it. While the CPU is scarce, a loop runs only every 2 ms.
//
// # Links
//
// The settings of the control API survive a reboot of the charger, but not a restart of the process.
// Delay, loss and duplication apply to Status, Grant and Fence only, so the connection stays open. A
// link holds 1,024 messages and loses further ones. Delayed grants still arrive after their connection
// has closed.
//
// # Reconnects
//
// A charger keeps a second path, unless --single-path is set. When it loses its connection, it counts
// as connected again once its standby session has answered. It tries the other gateways in random
// order, each within 20 ms plus four one-way delays of the network profile, and offers its TLS session
// ticket to all of them. A handshake has 3 s. When every gateway has failed, it backs off from 0.1 s to
// 2 s. A process runs at most 32 handshakes with one gateway at a time.
package sim
