# The image and the Helm chart

The options were compared on paper, and only the chosen ones were built.

## Starting the stores exactly once

Only the data of `ampgrant init` starts a cluster. If lost volumes got it again, a new cluster would run under the old credentials. It would know no cap and no
grant, and repeat epochs that chargers have seen.

| Option | Verdict |
|---|---|
| An init container copies the data into any empty volume | That is the fault. |
| A Helm hook or a value `bootstrap: true` | A reinstallation runs the hook again, and tools that render the chart run it at each synchronization. Someone must remember to unset the value. |
| A marker object that says "done" | It can be lost with the namespace, while the data stays in git. Absence must be the safe state. |
| **The data is a secret that the init container deletes** | Chosen. It extracts to a staging directory, deletes the secret, and only then renames the directory. A crash at any point repeats safely, and a store with data needs no API server. |

The two calls are plain HTTP, because the official client would add dozens of modules to the binary of every role.

## Workloads

| Role | Shape | Reason |
|---|---|---|
| Store, controller, api | One StatefulSet each | A pod's name selects its credentials, and an upgrade restarts one at a time. A StatefulSet for each node would restart all stores at once. The cost is that pods can read their siblings' keys. |
| Gateway | One StatefulSet and one service each | A gateway must know its zone for the second path, and the downward API has no labels of the node. So it is pinned, and restarts only when its pod is deleted. |

## The image

An OCI layout is a tar file with four JSON documents for each architecture, so `scripts/build-image.sh` writes it with tar and sha256sum. go-containerregistry
would have needed a module of its own. The build host's CA bundle would have made the image differ between hosts, so the binary has Go's fallback roots instead.
