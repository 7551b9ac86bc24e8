// Package load sends a workload's events to a cluster, open loop, and records
// each rule request in a history.
//
// Connections are opened in advance (--connections), and safety writes have their own. After a 503, a
// 504 or a broken connection, a write is retried with the same Idempotency-Key at the next api node,
// for 10 s, and for 60 s more while its outcome is unknown. A 429 is not retried. In outage and chaos,
// writes also leave an api node that takes 200 ms to answer /healthz, or 450 ms for a first attempt.
package load
