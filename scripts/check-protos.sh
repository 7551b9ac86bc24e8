#!/usr/bin/env bash
# Fails if a change to proto/ breaks the wire format of the latest release, which proto/released.binpb describes.
# With --record, it replaces that file by the present definitions, as each release does.
set -euo pipefail
cd "$(dirname "$0")/.."

run_buf() {
  go run github.com/bufbuild/buf/cmd/buf@v1.75.0 "$@"
}

if [[ ${1:-} == --record ]]; then
  run_buf build --exclude-source-info --output proto/released.binpb
else
  run_buf breaking --against proto/released.binpb
fi
