#!/usr/bin/env bash
# Writes an OCI image layout as a tar file, without a daemon. The image has only the static binary, and one
# manifest for each architecture. The same inputs give the same bytes.
#
# usage: scripts/build-image.sh OUTPUT_FILE VERSION UNIX_SECONDS ARCHITECTURE=BINARY...
set -euo pipefail

readonly output_file="$1" version="$2" unix_seconds="$3"
shift 3
readonly media_type=application/vnd.oci.image

work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
mkdir -p "$work_directory/layout/blobs/sha256" "$work_directory/root/usr/local/bin"

write_tar() {
  tar -c -C "$1" --sort=name --format=ustar --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime="@$unix_seconds" "${@:2}"
}

# Stores standard input, and prints the fields of its descriptor. The argument is the end of its media type.
add_blob() {
  local file digest
  file="$(mktemp -p "$work_directory")"
  cat >"$file"
  digest="$(sha256sum <"$file" | cut -d ' ' -f 1)"
  printf '"mediaType":"%s.%s","digest":"sha256:%s","size":%d' "$media_type" "$1" "$digest" "$(stat --format %s "$file")"
  mv "$file" "$work_directory/layout/blobs/sha256/$digest"
}

manifests=""
for argument in "$@"; do
  platform="\"architecture\":\"${argument%%=*}\",\"os\":\"linux\""
  install "${argument#*=}" "$work_directory/root/usr/local/bin/ampgrant"
  write_tar "$work_directory/root" usr >"$work_directory/layer.tar"
  layer="$(gzip --no-name <"$work_directory/layer.tar" | add_blob layer.v1.tar+gzip)"
  config="$(add_blob config.v1+json <<JSON
{$platform,"created":"$(date --utc --date "@$unix_seconds" +%FT%TZ)",
"config":{"User":"65532:65532","Entrypoint":["/usr/local/bin/ampgrant"],"Env":["PATH=/usr/local/bin"],"Labels":{"org.opencontainers.image.version":"$version"}},
"rootfs":{"type":"layers","diff_ids":["sha256:$(sha256sum <"$work_directory/layer.tar" | cut -d ' ' -f 1)"]}}
JSON
  )"
  manifest="$(add_blob manifest.v1+json <<<"{\"schemaVersion\":2,\"mediaType\":\"$media_type.manifest.v1+json\",\"config\":{$config},\"layers\":[{$layer}]}")"
  manifests+="${manifests:+,}{$manifest,\"platform\":{$platform}}"
done
index="$(add_blob index.v1+json <<<"{\"schemaVersion\":2,\"mediaType\":\"$media_type.index.v1+json\",\"manifests\":[$manifests]}")"
echo "{\"schemaVersion\":2,\"manifests\":[{$index,\"annotations\":{\"org.opencontainers.image.ref.name\":\"$version\"}}]}" >"$work_directory/layout/index.json"
echo '{"imageLayoutVersion":"1.0.0"}' >"$work_directory/layout/oci-layout"
write_tar "$work_directory/layout" blobs index.json oci-layout >"$output_file"
