#!/usr/bin/env bash
# Runs each benchmark once at its smallest size, so that none stops working unnoticed.
set -euo pipefail
cd "$(dirname "$0")/.."

mapfile -t packages < <(grep -rl --include='*_test.go' '^func Benchmark' internal pkg | xargs dirname | sort -u)
go test -run '^$' -bench . -benchtime 1x -short "${packages[@]/#/./}"
