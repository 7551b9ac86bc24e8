#!/usr/bin/env bash
# Builds the archives and the OCI image of the current commit, and their SHA256SUMS. The version is
# the commit's vX.Y.Z tag, or else Go's pseudo-version. The same commit gives the
# same bytes.
#
# usage: scripts/release.sh [OUTPUT_DIRECTORY]    (default: dist in the checkout)
set -euo pipefail

readonly architectures=(amd64 arm64)

root_directory="$(realpath "$(dirname "$0")/..")"
output_directory="$(realpath -m "${1:-$root_directory/dist}")"
cd "$root_directory"
if [[ -n $(git status --porcelain) ]]; then
  echo "release.sh: $root_directory has uncommitted changes; see git status" >&2
  exit 1
fi

# go.mod names the patched Go. A host with GOTOOLCHAIN=local would ignore that line.
GOTOOLCHAIN="$(awk '$1 == "toolchain" { print $2 }' go.mod)"
export GOTOOLCHAIN

staging_directory="$(mktemp -d)"
trap 'rm -rf "$staging_directory"' EXIT
mkdir "$staging_directory/output"
commit_time="$(git log -1 --format=%ct)"
image_binaries=()

for architecture in "${architectures[@]}"; do
  binary="$staging_directory/ampgrant"
  CGO_ENABLED=0 GOOS=linux GOARCH="$architecture" go build -trimpath -buildvcs=true -o "$binary" ./cmd/ampgrant
  version="$(go version -m "$binary" | awk '$1 == "mod" { print $3 }')"
  name="ampgrant_${version}_linux_$architecture"
  # The docs link to the journal, the message definitions and the reference code.
  git archive --prefix="$name/" HEAD | tar -x -C "$staging_directory"
  mv "$binary" "$staging_directory/$name/"
  tar -c -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX \
    --mtime="@$commit_time" "$name" | gzip --no-name >"$staging_directory/output/$name.tar.gz"
  image_binaries+=("$architecture=$staging_directory/$name/ampgrant")
done
scripts/build-image.sh "$staging_directory/output/ampgrant_${version}_oci.tar" "$version" "$commit_time" "${image_binaries[@]}"

cd "$staging_directory/output"
sha256sum -- *.tar.gz *.tar | tee SHA256SUMS
mkdir -p "$output_directory"
mv -- * "$output_directory/"
