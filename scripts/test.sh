#!/usr/bin/env bash
# Runs all tests.
set -euo pipefail
cd "$(dirname "$0")/.."

exit_code=0
# Each schedule of the simulation is one goroutine, and costs 14 times as much with the race detector.
# A sample is enough to show that schedules share no state.
go test -timeout 1h ./test/simulation || exit_code=$?
go test -race ./test/simulation -run '^TestSchedules$' -schedules 50 || exit_code=$?

# With -p 1, no other package starves a test cluster.
mapfile -t packages < <(go list ./... | grep -v '/test/simulation$')
go test -race -p 1 -timeout 1h "${packages[@]}" || exit_code=$?
exit "$exit_code"
