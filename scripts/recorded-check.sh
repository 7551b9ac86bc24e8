#!/usr/bin/env bash
# Records a cluster under load and faults, and checks the record against the promises. See docs/recorded-check.md.
# Usage: recorded-check.sh OUTPUT_DIRECTORY [--latency] [FLAGS OF record.py]
set -euo pipefail

if (($# == 0)) || [[ -e $1 ]]; then
  echo "usage: $0 OUTPUT_DIRECTORY [--latency] [--seed N]; OUTPUT_DIRECTORY must not exist" >&2
  exit 2
fi
output_directory=$(realpath -m "$1")
shift
cd "$(dirname "$0")/.."

check_flags=()
if [[ ${1:-} == --latency ]]; then
  check_flags=(--latency)
  shift
fi
mkdir -p "$output_directory"
if [[ -z ${AMPGRANT_BINARY:-} ]]; then
  export AMPGRANT_BINARY=$output_directory/ampgrant
  go build -o "$AMPGRANT_BINARY" ./cmd/ampgrant
fi
# Debian's python3-cryptography is installed for this interpreter.
PYTHONPATH=$PWD/test/cases/lib /usr/bin/python3 -B test/cases/recorded/record.py "$output_directory" "$@"
/usr/bin/python3 -B test/cases/recorded/check.py "$output_directory/record.jsonl" "${check_flags[@]}"
