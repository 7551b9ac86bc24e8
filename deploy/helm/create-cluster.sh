#!/usr/bin/env bash
# Runs "ampgrant init" with the names that the chart gives its nodes, and uploads the result as secrets.
# The counts are those of values.yaml, unless STORES, CONTROLLERS, GATEWAYS or APIS is set.
#
# usage: deploy/helm/create-cluster.sh RELEASE NAMESPACE DIRECTORY [FLAGS OF ampgrant init]
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 RELEASE NAMESPACE DIRECTORY [FLAGS OF ampgrant init]" >&2
  exit 2
fi
readonly release="$1" namespace="$2" directory="$3"
shift 3

# A second set of first data would start a second cluster as soon as the volumes are lost.
existing_secret="$(kubectl --namespace "$namespace" get secret "$release-store-1" --ignore-not-found --output name)"
if [[ -n $existing_secret ]]; then
  echo "create-cluster.sh: the namespace $namespace has the cluster $release already" >&2
  exit 1
fi

list_names() {
  seq --format "$release-$1-%g" "$2" | paste --serial --delimiters ,
}

ampgrant init --output-dir "$directory" \
  --stores "$(list_names store "${STORES:-5}" | sed -E "s/[^,]+/&=&.$release-store.$namespace.svc:7410/g")" \
  --controllers "$(list_names controller "${CONTROLLERS:-3}")" --gateways "$(list_names gateway "${GATEWAYS:-6}")" \
  --apis "$(list_names api "${APIS:-2}")" "$@"

for data_directory in "$directory"/*/data; do
  tar --create --gzip --directory "$data_directory" raft |
    kubectl --namespace "$namespace" create secret generic "$(basename "$(dirname "$data_directory")")-first-data" --from-file=data.tar.gz=/dev/stdin
  rm -r "$data_directory"
done
# No pod starts without its credentials, so none finds its first data missing.
"$(dirname "$0")/upload-credentials.sh" "$namespace" "$directory"
