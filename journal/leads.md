# Outcomes of the suspicions about cd1c64c

The independent tests of cd1c64c left suspicions that they had not shown, and a review listed the faults that the manual omitted. A model went through all the
suspicions, and the review's rows on the product. An outcome without figures follows from the code and the journal, not from a new run.
"Listed" means that the [known faults](../docs/known-faults.md) of v0.4.0 had it.

## Store, API and tools

| Suspicion | Outcome |
|---|---|
| Stale fragments diverge silently | [Fixed](bugs/stale-fragments.md) |
| A member applies an old list of revoked keys | [Fixed](bugs/reinstated-key-stays-refused.md), also [after a power loss](bugs/power-loss-revives-revocation.md) |
| A removal counts a voter that has just died | [Fixed](bugs/removal-costs-quorum.md): the remaining voters must store an entry |
| The checksum interval restarts with each term | [Fixed](bugs/diverged-leader.md) |
| A follower that applies slowly wins an election | [Fixed](bugs/elected-store-still-replays.md) |
| A revoked key works on nodes that follow the old cluster | [Fixed](bugs/old-majority-takes-over.md): no node follows it |
| `If-Match: "007"` matches version 7 | Fixed (`TestEntityTagWithLeadingZerosMatchesNoVersion`) |
| `If-Match: "0"` creates a rule | Kept and documented, since every released Go client sends it. It replaces nothing. |
| A large read on a slow link makes an api node drop its leader | Not reproduced. We read 48,000 chargers in a loop at 100, 10 and 4 Mbit/s, shaped at the sender. All 751 safety writes through that node succeeded within 0.22 s, and the leader stayed. |
| An enforced rule reads `saved` with 450,000 chargers on one controller of two processors | Unchanged, and not run again. `saved` is defined as an owner that has not reported, and that answer has `Ampgrant-Degraded`. |
| The repeat of a reading whose key was displaced | [True](bugs/open-store-faults.md#leads-that-needed-no-fix) without a sequence or call time, and listed |
| A leader with 30% packet loss pauses writes and moves depots | [Three runs](bugs/open-store-faults.md#leads-that-needed-no-fix) had no stop. One of 1,049 safety writes took 1.1 s. |
| An unconfirmed restore raises steps into a scheduled budget from the backup | [Reproduced](bugs/open-store-faults.md#leads-that-needed-no-fix) only with firmware that does not list its steps, which is listed |
| `estimateDemand` overflows | [Fixed](bugs/first-division-trusts-minimum.md) |
| 3 of 480 dry runs under overlapping totals gave 1 A to another depot than the write | The [rounding](bugs/dry-run-of-new-total-rounds-differently.md) and [a tie](bugs/new-total-moves-minimums.md) are fixed. Those runs were not repeated. |
| An api node starts with an expired `--tls-cert` | No fault. It is unready, and loads a new one without a restart. |
| `--csms-ca` is read only at the start | True, and now documented. No reload was promised. |
| A standby session outlasts the renewal of the gateways | No promise forbids it. The documented steps after a leak end with a rotation, which closes it. |
| The deployment guide overwrites `ampgrant.env`, and its loop ignores `METRICS_HOST` | Fixed in 4f8efdf |
| The units' sandbox stops a node | The units have still not run under systemd. Under `strace`, the start and 5 s of `dev` used no system call or address family that they forbid. Nor did the four units' command lines, as an unprivileged user on a read-only root, with a native and an OCPP charger, a backup, a store's restart and all drains. That run [found one bug](bugs/controller-advertises-no-host.md). |

These have their own files: [the disk's size](bugs/quarantine-fills-disk.md), [the timeout of a topology](bugs/topology-timeout-includes-decoding.md), [its size](bugs/open-store-faults.md),
[its late copy](bugs/refused-topology-copy.md), [its parts](bugs/topology-parts-exceed-fleet-limit.md), [the search for a charger](bugs/charger-search-needs-store.md), [a clock that is ahead](bugs/wrong-clock-deletes-rules.md),
[the outbox](bugs/large-update-fills-outbox.md), [a failed send](bugs/failed-send-leaves-stream-open.md), [a member's address](bugs/undialable-member-address.md), [a handshake in a renewal](bugs/handshake-keeps-old-key.md),
[a killed `dev`](bugs/killed-first-dev-run.md), [a rotation's validity](bugs/rotation-extends-validity.md), [a full disk](bugs/password-file-full-disk.md), [a failed `init node`](bugs/failed-init-node.md),
[a replaced password file](bugs/password-file-not-read-again.md), [`Retry-After`](bugs/long-retry-after.md), [several certificates](bugs/key-revoke-several-certificates.md), [repeated parameters](bugs/repeated-query-parameter.md),
[octal flags](bugs/octal-flags.md), [ditto marks](bugs/csv-ditto-marks.md), [`--wait` across time zones](bugs/wait-ignores-other-time-zones.md), and [a total's gaps and its sum for a limited token](bugs/total-history-per-depot.md).

## Controller

| Suspicion | Outcome |
|---|---|
| A cut-off `acknowledged` charger freezes a budget's report | [Not reproduced](bugs/ocpp-leads.md) since [a related fix](bugs/total-stuck-beside-inherited-steps.md) |
| A removed depot's base load leaves a total at once | [Fixed](bugs/new-total-omits-removed-depot.md) |
| A hung charger's overdraw is unnoticed after a takeover | [Fixed](bugs/unfenced-charger-overdraws-unseen.md) |
| `explain` misses an early step, or blames headroom | [Fixed](bugs/status-misses-early-step.md) |
| A gateway's claims exceed the stream's timeout | [Fixed](bugs/claims-exceed-stream-timeout.md) |
| A limit rises after a step, under an exceeded cap | [Fixed](bugs/lost-increase-rises-under-pending-cap.md) for current firmware, and otherwise listed. Those runs were not repeated. |
| A wide daily rule's `lasting` times use offset 0 | True, and listed (`TestWideDailyRuleEndsByTheClockOfANewTimeZone`) |
| A move under a tight total stops another vehicle for 0.24 s | Not traced |
| New OCPP chargers stop a capped depot for 60 ms | Listed |
| The history reads `enforced` for 4 to 8 ms of a new cap | Listed, as a commit of under 1 s |
| Leases of old firmware expire on a metered circuit | Documented in `meters.md`: it drops to its fallback if it is cut off. |
| A total and a cap read `blocked` for up to 29 s after an upgrade beside an offline charger | Not run again. That charger's limit is unknown for a lease, as [after a restore](bugs/restore-delays-cuts.md). |
| 80 of 20,232 stops differ from the reference allocation | Not traced |

These have their own files: [wrong clocks](bugs/caps-under-wrong-clocks.md), [edits of a cut-off OCPP charger, also of its unit](bugs/edit-undercounts-held-grant.md), [a shorter pause](bugs/edit-keeps-long-timer.md),
[a distant start](bugs/distant-start-overflows.md), [a draining charger's ceilings](bugs/draining-charger-loses-trust-unseen.md), [a removed depot under a fleet cap](bugs/fleet-cap-omits-removed-depot.md),
[a cut-off owner](bugs/cut-off-owner-answers-enforced.md), and [a high reading in a restore](bugs/restore-loses-evidence.md).

## OCPP and the gateways

| Suspicion | Outcome |
|---|---|
| `charger qualify` tests only 2.0.1 at a charger that offers both | [Fixed](bugs/ocpp-qualify-one-version.md) |
| A model with two periods rejects a lease with a step | Reproduced, and listed |
| A `scheduleStart` in the year 1 gives one in the year 0 | [Fixed](bugs/ocpp-year-zero.md) |
| The handover lacks what a connection learns before its first grant | [Harmless](bugs/ocpp-leads.md) in a test: nothing is resumed |
| A lost `RebootRequired` leaves no warning | [No loss](bugs/ocpp-leads.md), since the copy arrives. Not run again. |
| The stop of one connector ends the sessions of all | [True](bugs/ocpp-leads.md), and now documented |
| A DC charger with two plugs and one output loses its trust | The manual now says how to count its connectors |
| A repeated stop near 1 MiB delays acknowledgements by 8 s | [About 2 s](bugs/ocpp-leads.md) by calculation. Not run. |

These have their own files: [pings](bugs/ocpp-pings-not-forwarded.md), [an unanswered message](bugs/ocpp-unanswered-message.md), [the wrong driver](bugs/ocpp-wrong-driver.md), [untested profiles](bugs/ocpp-qualify-untested-assumptions.md),
[a foreign profile at level 1](bugs/ocpp-foreign-profiles.md), [the retry interval](bugs/ocpp-csms-errors-lose-billing.md), [a refusing CSMS](bugs/ocpp-csms-refusal.md), [a forgotten availability](bugs/ocpp-csms-lifts-stop.md),
[id tags in backups](bugs/ocpp-backup-driver-tokens.md), [the CSMS's certificate](bugs/csms-certificate-fails-readiness.md), and [a refused standby session](bugs/refused-standby-session.md).

## Rows of the review

| Row | Fault | Outcome |
|---|---|---|
| L1 | A repeat whose key was displaced | [Fixed](bugs/displaced-key.md) for 4 million further writes; the rest is listed |
| L2 | A late copy without a call time | [Fixed in part](bugs/late-copy-without-call-time.md); the rest is listed |
| L3 | An old client drops fields | [Fixed](bugs/earlier-cli-drops-watts.md) where the request shows such a client; the rest is listed |
| L4, L5 | Billing messages are given up or dropped | [Fixed in part](bugs/ocpp-csms-errors-lose-billing.md); [the rest](bugs/ocpp-open.md) is listed |
| L6 | A snapshot of a store's memory | [Listed](bugs/memory-snapshot-rollback.md) |
| L7 | Brief excesses displace others | [Fixed](bugs/brief-excesses-displace-others.md) |
| W1 | The wrong driver is billed | [Fixed](bugs/ocpp-wrong-driver.md) |
| W2 | The history outlasts a circuit | [Fixed](bugs/history-outlasts-scope.md) |
| W3 | `enforced` in the history is the absence of a report | [Fixed for stalls](bugs/history-hides-stalled-commits.md). A defect that dropped a rule from the stream would still not show; none is known. |
| W4 | A diverged leader | [Listed](bugs/diverged-leader.md) |
| W5 | A wrong clock shifts schedules | Listed |
| W6 | A billing message arrives twice | [Fixed](bugs/ocpp-duplicate-billing.md) unless its reply is lost, which is listed |
| W7 | "Waiting will help" | [Fixed](bugs/dashboard-waiting-ignores-phases.md) |
| W8 | A session whose start the owner missed has too little energy | Listed |
| W9 | The repeat of an earlier release's depot write | [Fixed](bugs/released-depot-write-repeat.md) |
| W10, W12 | The protocol's page, the runbook and the deployment guide | Fixed in 695edb5 and 4f8efdf |
| W11 | Sentences that known faults contradict | Those of the runbook and the history's page are gone. The README keeps its promises, and lists their exceptions. |
| S1, S2 | A revoked gateway's key and ticket secret | [Listed](bugs/revoked-gateway-stays-trusted.md) |
| S3 | A revoked token on a cut-off node | [Fixed](bugs/revoked-token-on-cut-off-node.md) unless the controllers are cut off too, which is listed |
| S4 | A restore undoes a revocation | [Fixed](bugs/restore-undoes-revocation.md) where a log or a node remembers it; the rest is listed |
| S5 | A flood of handshakes | [Listed](bugs/handshakes-delay-new-connections.md) |
| C1 | Lost OCPP profiles go unnoticed | [Fixed](bugs/lost-profiles-unnoticed.md) |
| C2, C11, C12 | A model loses its clock, follows no limit, or sends unusable samples | [Listed](bugs/ocpp-open.md) |
| C3, C4 | A restore loses bindings, chargers and losses of trust | [Fixed](bugs/restore-loses-evidence.md) while the controllers run; the rest is listed |
| C5 | A base load rises | [Listed](bugs/base-load-rise-exceeds-rating.md) |
| C6, C7 | A jump of the store's clock | [Fixed](bugs/caps-under-wrong-clocks.md) for rules without a schedule; the rest is listed |
| C8 | `secured` by an untrusted clock | [Fixed](bugs/untrusted-step-reads-enforced.md); the late step is listed |
| C9, C10 | A draw rises under a pending cap | [Fixed](bugs/lost-increase-rises-under-pending-cap.md) for current firmware; the rest is listed |
| C13 | Minimums above a safety total's budget | [No excess](bugs/open-store-faults.md#leads-that-needed-no-fix) |
| C14 | An edit onto the wrong circuit | [Listed](bugs/edit-onto-wrong-circuit.md) |
| C15 | Further faults that the simulation may find | [Listed](bugs/open-simulation-seeds.md) |
| H1, D2, D19 | A slow start of all stores | [Listed](bugs/slow-restart-of-all-stores.md) |
| H2, H3, H6 | [A disk's loss in a rejoin](bugs/disk-loss-during-rejoin.md), [dense bodies](bugs/api-memory-of-dense-bodies.md), [saturated gateways](bugs/handshakes-delay-new-connections.md) | Listed |
| H4, H5, H7 | [Many keys](bugs/ocpp-distinct-keys-exhaust-memory.md), [a cloned device](bugs/cloned-device-standby-loop.md), [a failed assertion](bugs/status-after-reboot-stops-depot.md) | Fixed |
| H8 | A store's memory may grow with 600,000 chargers | Not run again |
| H9 | The units' sandbox | See above |
| D1, D4 | A controller's loss misses P7 | [Fixed](bugs/controller-overload.md) for many small depots; the rest is listed |
| D3, D5, D16 to D18 | Two gateways, a slow call, stranded vehicles, hidden clocks and early steps | [Listed](bugs/ocpp-open.md) |
| D6 | Single seconds over 1 s with 600,000 chargers and no fault | Not run again. It is among the known faults, without a test, because it needs 16 machines. |
| D8 | The covering cut waits 1 s in each new epoch | Not reproduced in the core: with a safety cap in the first snapshot, it took under 250 ms |
| D9 | A new leader moves depots at once | [Fixed](bugs/new-leader-drops-balancing.md) |
| D11 | A later cap stops a slow charger early | Not reproduced in the core, with an apply delay of 11 s, five caps 2, 5 or 10 s apart, and one of 0 A three minutes after the first |
| D12 to D15 | A slow link, [totals](bugs/open-store-faults.md), a stopped meter, [a rename](bugs/rename-stops-vehicles.md) | Listed |
| D7, D20, D21 | One cut of 1.6 s, changed limits in a restart of gateways, stops in an overload | Seen once or twice at earlier commits, and not traced |

## Leads from the tests of the fixes

Independent tests, each run by a model after 97ad424f, left these without a script. None is traced unless its row says so.

| Lead | State |
|---|---|
| A header of 24,000 bytes is accepted | [Fixed](bugs/header-exceeds-limit.md) |
| The repeat of a keyed `PUT /v1/topology` of fbd6c88 gets 409 after the upgrade | By the code, that release hashed the difference from the topology of that time, which is gone, and not the body. The repeat changes nothing, and the changelog says so. No fix was tried, and it has no test. |
| A new operator total was exceeded by 3 A for 4 s beside a slow charger | [Reproduced in the simulation, and mostly fixed](bugs/new-total-gives-held-spare-current.md) |
| Before a restore's confirmation, three limits and a fallback fell and rose again within 0.2 s | [Fixed](bugs/unconfirmed-step-is-undone.md) |
| Scheduled totals lose `secured` without a node's fault | The same |
| Idle OCPP chargers kept a safety cap `blocked` for 11 s after a confirmation | The same |
| A first setup rewrites the lease after a rejected guard | The same |
| The time of a restore also reads `no_owner` | The same |
| `blocked` sometimes names no charger | [Reproduced for totals, and partly fixed](bugs/total-status-lags-report.md) |
| An upgrade with 10,208 chargers on one gateway stopped three vehicles | Seen in one run on a busy machine. Two native ones stood for under 2 s, possibly after an expiry. An OCPP one stood for 63 s beside an offline charger under a changing safety cap. |
| Restores and overrides stopped an offline charger's neighbours under scheduled caps for up to 95 s | Seen. It resembles the known fault of stored upper bounds. |
| `measured_amps` reads 32 A 170 s after an OCPP session has ended | [Fixed](bugs/ocpp-measurement-outlasts-session.md) |
| libocpp in watts gets a warning that it lacks `Power.Active.Import` | [Fixed](bugs/ocpp-start-sample-without-power.md) |
| An unauthorized vehicle in `Preparing` may displace a charging one | Not run |
| `cluster backup` to a new file at `LINK/../FILE`, where the link leads to another file system, exits 1 | [Fixed](bugs/backup-directory.md) |
| An unread depot status holds an api node's shutdown for its drain timeout of 10 s | Reproduced with a status of 16 MB: the node exits with 0 after 10.0 s, and after 0.3 s if the client reads. That is the documented bound, and new connections are refused meanwhile, so clients use another node. A shorter timeout would also cut off a slow backup. `TestUnreadDepotStatusDelaysAShutdownByTheDrainTimeoutAtMost` checks it. |
| Without smart charging, an `Authorize` revives a finished vehicle's demand | Seen for 90 s. No harm was shown. |
| A real OCPP charger that rejects profiles, and was stopped in an outage of the CSMS, is at 0 A 50 s after it | Seen. It resembles the known issue of chargers that follow no limit. |
| libocpp 1.6 was not resumed after it had ended a transaction at 0 A, and status showed no fault | Seen before and after the status barrier |
| The loss of a controller and a gateway within 0.4 s of a cut stops OCPP vehicles | Seen, also at 97ad424f |

The check of recorded requests also had mismatches of stops, expiries, targets, explanations and alerts, where its model is incomplete. Many are not traced.

## Leads from the last tests

Independent tests after 4aef58f, each run by a model, left these without a script. None is traced.

| Lead | State |
|---|---|
| With slow disks at all stores, a new safety cap's history read `enforced` from its start, when the load was 363 A above it | Seen once in a recorded load at 0e095de. It resembles the fault of a slow commit beside another cut, which [the later design of evidence](evidence.md) has fixed. The sequence "cut during a slow commit" checks that. The load itself was not run again. |
| A scheduled total over `leased` chargers reads unsecured while depots with base loads are added | Seen in 16 to 19 of about 300 answers |
| A gap of 8 s in an upgrade, 22 s before a scheduled cap, expired 439 leases | Seen once, probably at OCPP chargers with `lease_seconds: 30` |
| The restore of a version 1 or 2 backup beside cut-off chargers pauses vehicles under a cap that had held | Seen. A version 3 backup does not. |
| A session of 0.2 s at 0 A on OCPP 2.0.1, and then an unauthorized vehicle, give a false "must be plugged in again" | Seen |
| On OCPP 1.6, a driver's stop that coincides with a cut to 0 A keeps a demand | Seen. It ends once the charger has had current. |
| A Status without `measured_amps` refutes a suspected draw | From the code; not run |
