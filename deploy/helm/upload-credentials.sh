#!/usr/bin/env bash
# Creates or replaces one secret for each node in a directory of "ampgrant init". Running nodes reload them.
#
# usage: deploy/helm/upload-credentials.sh NAMESPACE DIRECTORY
set -euo pipefail

if (($# != 2)); then
  echo "usage: $0 NAMESPACE DIRECTORY" >&2
  exit 2
fi
for credentials_directory in "$2"/*/credentials; do
  kubectl create secret generic "$(basename "$(dirname "$credentials_directory")")" --from-file "$credentials_directory" --dry-run=client --output yaml |
    kubectl --namespace "$1" apply --server-side --filename -
done
