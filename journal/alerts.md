# Alerts that follow lasting faults, and the runbook followed word for word

## The problem

With every controller cut off from the store, no critical alert fired. A depot without an uplink fired none at all, and
`AmpgrantCapNotEnforced` paged on a healthy, busy cluster. The rules had only been tested against series that we wrote
ourselves, which encoded the same wrong assumptions:

- A controller that is cut off still lists its depots, so the sum of `depots` still matched the store's count.
- `over_cap_depots > 0 for 1m` asks whether *some* depot is over a cap at every scrape. On a busy cluster one always is.

## Options

| Option | Result |
|---|---|
| A longer `for` on the sum | Later pages for real faults, and no help when excesses overlap |
| A 0/1 series for each depot | A single busy depot can still be over some cap at every scrape |
| The age of the oldest excess, for each depot (chosen) | Sampling cannot change it |

Series for a depot exist only during its problem, so a healthy fleet adds none, and the page names the depot. A controller
that has lost the store exports none: it sees its chargers leave, and would report each depot as offline.

The same review changed other rules. A follower's count of depots can be old, so only the leader's is used. One slow write stayed
in a 5 minute window for as long as `for: 5m` needed. 1% of a small fleet is one charger. `AmpgrantStoreMemberMissing` restarted
with each new leader. A crash loop is never down for 2 minutes. Without a quorum, only `AmpgrantNoQuorum` blames anything.

`test/e2e/alerts_test.go` runs the released rules, with their real durations, in Prometheus 2.42 against a cluster, and requires
the exact set of alerts. The two tests take about 85 s side by side. Alerts that need minutes have only promtool's tests.

## The walk through the runbook

I installed the deployment guide's cluster from the release archive into 13 network and mount namespaces, with the guide's own
code blocks and credentials from the first release's `init`. A script stood in for systemd and ran the units' command lines as
`ampgrant`. The operator was `nobody`, and root only where the text says `sudo`.

| Followed during its failure | What was wrong |
|---|---|
| A cap is not enforced | `retire` refuses a charger without a bound device, such as an isolated one that an override counts again. The entry now says to remove it. It also did not say that a retired device needs a new key |
| A vehicle charges slowly; a charger is refused or keeps draining; a token has leaked | Nothing |
| No quorum | The entry sent me to `/readyz` on each store. `cluster status` now names the members |
| Members lost, by override and by restore; unconfirmed recovery | Nothing said `sudo`, or how to empty and add the other members |
| A store is down | `cluster replace` needs new credentials, which the entry omitted |
| A disk is full | The store exited with "mkdir: file exists". The WAL library's bare `ENOSPC` was not taken for a disk failure, and the retry met the leftover directory. Fixed |
| A controller, a gateway or an api node is down; a gateway is full | `cluster forget` leaves `AmpgrantNodeDown` until Prometheus stops scraping the node |
| Requests get 429 | The entry pointed only to the audit trail, which does not show a token that only reads |
| A certificate expires | `cluster status` called an expired controller "down". The guide's `cp -r` made a nested directory when repeated, so that a renewal changed nothing. Both fixed |
| Renewal, revocation and two CA rotations, also with OpenSSL clients and RSA and P-256 keys | Nothing |

I did not cause a slow disk, a diverged store or a failed assertion there, and followed "a store is recovering" only as far as its `/readyz`.
