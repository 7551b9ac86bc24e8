// Command audit checks ampgrant's promises from outside. It has its own chargers and REST
// clients, records what they send and receive, and checks the record. It is written from the
// documentation, and imports only the generated charger messages from the product.
//
// One process runs all chargers and REST clients, and records what they send and receive on one clock.
// A phase with faults is followed by a healthy one, in which P4 is measured.
//
//	go build -o bin/ ./cmd/ampgrant ./test/audit
//	bin/audit run audit-7 --ampgrant bin/ampgrant --seed 7    # a local cluster with faults; 3 minutes
//
// Against a running cluster, another program injects the faults, and ends them within --fault-duration.
// Use a new cluster for each record and never one in production, because the audit replaces the
// topology.
//
//	bin/audit provision cluster site.json --ampgrant bin/ampgrant    # "cluster" is the output of init
//	bin/audit record site.json record.jsonl.gz --fault-duration 5m \
//	  --apis https://10.0.0.4:7400 --api-ca-file api-ca.crt --gateways 10.0.0.5:7430,10.0.0.6:7430
//	bin/audit check record.jsonl.gz
//
// The exit code is 1 after a violation.
//
// The audit sees a grant only once it reaches a charger's socket. It does not cover schedules, isolate,
// membership changes, restores, apply delay, or the grants between saved and enforced. Its load is too
// light to cause a 429 by itself. The checks of a lost majority and of expired leases need the fault
// times, so only run makes them.
package main
