# Outcomes of the suspicions about v0.5.0

The independent tests of v0.5.0 (b90c7a6e) left suspicions that nobody had tried on real processes. A model went through all of them.
A row without a link or a run follows from the code and the journal. Each run used real processes on four shared cores, once unless its row says otherwise.
"Listed" means that the [known faults](../docs/known-faults.md) have it. [The earlier list](leads.md) is about cd1c64c.

## Stores

| Suspicion | Outcome |
|---|---|
| A low disk refuses the history's compaction | [Fixed](bugs/low-disk-blocks-compaction.md) |
| After a power loss, the record store waits for a removed member | [Fixed](bugs/operator-power-loss-waits-for-removed-member.md) |
| A record leader whose control state lags refuses a new admin token | [Reproduced](bugs/store-slow-disk-refuses-new-admin-token.md) with a slow disk, and fixed |
| A clock that is a week ahead deletes all events | [Fixed](bugs/wrong-clock-deletes-events.md) |
| The last energy report of an ended epoch is given up | [Fixed](bugs/store-takeover-drops-queued-sessions.md) |
| Many caps that end at once overflow the history's queue | [Fixed](bugs/store-expiry-of-many-caps-drops-history.md) |
| A query on a stale record replica holds the only scan slot | Not reproduced. With that disk hung at the control leader, four readers of the audit trail and two of lists got every answer within 0.14 s, in two runs. That store passed its leadership on after about 10 s. |
| A hung disk under the record store blocks `/metrics` | Not reproduced in the same runs: 331 scrapes took at most 0.14 s. The database was small enough for its cache. |
| The merge of the cap history fails at its 512 MiB | Not tried |

## Links and overload

| Suspicion | Outcome |
|---|---|
| A catch-up on a slow link never ends | [Fixed](bugs/limits-catch-up-congests-link-and-deposes-leader.md). Behind a deep queue it is [paced](failover-backlog.md#the-catch-up). |
| With 20% loss between all zones, there is no leader for 20 s | Not run again. The manual's [figures](../docs/zones.md#figures) end at 1%. |
| The loss of the near follower takes 3.4 s, and the record store lags too | The lag is [bounded](bugs/limits-lagging-follower-turns-leader-loss-into-outage.md), also [in the record store](bugs/record-followers-lag-without-bound.md). That loss was not run again. |
| Single writes above a site's uplink rate delay its cuts | [Fixed](early-updates.md#the-check): 0.3 s instead of 15.7 s. They also kept a restarted site from its depot, which is [fixed](bugs/sites-small-writes-starve-catch-up.md). |
| An exclusive entry costs the throttle a whole window, whatever its size | True by the code, and unchanged. It slows only routine writes. Not run. |
| Links of 1 Mbit/s with deep queues expire healthy controllers | Not run again. Expiries by [lost packets](bugs/lost-packets-expire-healthy-controller.md) are fixed. |
| A restart drops the uncertainty of a clock that was copied during congestion | Not reproduced. A store was rebooted behind round trips of 1.2 to 2.6 s in six ways, and then restarted on a fast link. It never saw a gap. A false one would cost a rejoin, and no data. |

## Sites, totals and meters

| Suspicion | Outcome |
|---|---|
| A slow uplink keeps a site from reporting | Fixed up to a round trip of 1.5 s: [status](bugs/sites-slow-uplink-never-enforced.md), [connections](bugs/sites-uplink-over-one-second-never-connects.md) and [records](bugs/sites-slow-uplink-never-sends-records.md) |
| Stale OCPP samples get true grid readings refused | [Fixed](bugs/sites-grid-meter-refuses-true-readings.md) |
| Departures before slow readings become an observed maximum | [Fixed](bugs/sites-slow-grid-meter-latches-after-departures.md) |
| An edit of an offline site's depot freezes a total | [Fixed](bugs/offline-site-starves-new-total.md) |
| A closed site's unreachable chargers hold a total for ever | [Fixed](bugs/closed-site-fills-total.md) |
| A backup with a replaced machine's lock needs `close-site` | [Fixed](bugs/sites-restore-with-old-lock-needs-close-site.md) unless the site has restarted too |
| Beside a second meter, a slow reading is stale 0.5 s early | [Fixed](bugs/sites-slow-meter-stale-before-its-bound.md) |

## Sessions and events under load

| Suspicion | Outcome |
|---|---|
| A resumed OCPP transaction becomes a second session | Not reproduced in 160 resumes at 80 stations, beside a CSMS that took up to 25 s, starts that waited up to 15 s, reconnects, and a store that was paused for 15 s. The 3 of about 13,000 sessions were not traced. |
| Two stays at an offline OCPP charger become one session | [Fixed](bugs/ocpp-offline-stays-merge-into-one-session.md). So is [the resume for the next vehicle](bugs/offline-departure-resumes-next-vehicle.md). |
| A cached `Status` is dated at its replay | [Fixed](bugs/record-takeover-doubles-energy.md), also [at a paused owner](bugs/energy-paused-owner-misdates-session.md), except for a new owner's first `Status` |
| A station loses its trust if its vehicles leave before their first sample | Reproduced twice, with five stays of 40 s, a sample every 60 s, and a new limit near the end of each stay. Its neighbour fell from 32 A to 7 A. Without those new limits it kept its trust. Not fixed. |
| After a depot's rename, its OCPP vehicle gets no `vehicle.unplugged` under the old id | Not reproduced at four depots, two with a cut-off charger: each got that event. Probably [fixed with removals](bugs/clients-events-removed-depot-stays-plugged.md). |
| A grid meter subtracts the samples of `uncontrolled` chargers | Fixed in 79a1d5b2: their draw [counts as base load](../docs/meters.md#the-grid-meter) |
| A periodic sample passes for a triggered one, and skips the outbox | [Fixed](bugs/billing-in-connection-memory.md) |
| An OCPP charger's `paused_seconds` was 22 to 35 s too high, in two later runs | A vehicle that leaves its cut-off charger counts as paused from the end of the lease until the reconnect: 44 s in two runs. For vehicles that stayed, the figure was within 2 s. That is the probable cause, and is not fixed. |

## Gateways

| Suspicion | Outcome |
|---|---|
| A stop ends the wrong session | Fixed for [a shared id](bugs/ocpp-refused-starts-share-id.md) and [a late stop](bugs/ocpp-late-stop-ends-next-session.md) |
| A boot that was given up blocks the outbox | [Fixed](bugs/abandoned-boot-blocks-outbox.md) |
| Two equal notifications pass for a repetition | [Fixed](bugs/equal-notifications-merged.md) unless a reconnect separates them |
| A lost remote stop is not repeated | [Fixed](bugs/lost-remote-stop-not-repeated.md) |
| A hung password file blocks the event loop | [Fixed](bugs/gateway-hung-password-file-stalls-cuts.md) |
| Queued stops of 1 MiB delay the replies to profiles | [Reproduced](bugs/gateway-large-queued-stops-delay-cut.md), and listed: the next cut took 4 to 5 s |

## The operator's tools

| Suspicion | Outcome |
|---|---|
| A restored interruption resumes a later vehicle | [Fixed](bugs/operator-restore-resumes-later-vehicle.md) |
| A person's groups have more depots than a token | [Fixed](bugs/operator-sign-on-refuses-many-depots.md) |
| The steps after a leaked store key omit native chargers without Ed25519 | True, and [corrected](../docs/credentials.md#revoke-a-key) |
| A renamed panel's rating rises without a confirmation | [Fixed](bugs/rename-skips-confirmation.md) |
| A read error in a segment blocks the restore | [Fixed](bugs/operator-segment-read-error-blocks-restore.md) |
| An override imports an unfinished copy as an empty record store | [Fixed](bugs/operator-override-imports-empty-record-copy.md) |

## Clients and connectors

| Suspicion | Outcome |
|---|---|
| OpenADR caps are lost to another spelling of a zero duration, a slow poll, or the 16 totals | [Fixed](bugs/openadr-one-failure-blocks-caps.md) |
| OpenADR reports use the present labels | [Fixed](bugs/clients-openadr-report-uses-present-labels.md) |
| `rule.enforced` follows its rule's deletion | [Fixed](bugs/clients-events-backlog-reorders-rule.md), also [for late events](bugs/enforcement-event-follows-its-rules-change.md) |
| A gap repeats a cursor, and the cursor file gets no fsync | [Fixed](bugs/events-gap-repeats-cursor.md) |
| A removed depot gets no closing events | [Fixed](bugs/clients-events-removed-depot-stays-plugged.md) |
| `ChangeBilling` is repeated without a key | [Fixed](bugs/bulk-writer-repeats-ended-call.md) |
| A proxy's shared connection puts safety writes on a routine loop | True, and harmless at 42,000 operator requests a second, half of them refused. The slowest of 241 safety writes took 94 ms on such a connection, and 76 ms on its own. |
| A broker's longer keepalive lets old messages through | [Fixed](bugs/clients-bridge-imposed-keepalive.md) |
| An unrelated MQTT message replaces a reading | [Fixed](bugs/clients-bridge-other-message-drops-reading.md) |

## Departures and energy

| Suspicion | Outcome |
|---|---|
| Under a default departure, a van that stops at 20% is `ready` | [Fixed](bugs/public-sleeping-van-reads-ready.md) |
| `cost` plans a single-phase van on three phases | [Fixed](bugs/public-cost-defers-single-phase-van.md), also [after a takeover](bugs/fleet-takeover-forgets-single-phase.md). A van without an id is listed. |
| `cost` defers a van whose charger the next one needs | Harmless in five arrangements. The first van is not deferred if the next has no connector in time, and that one reads `unknown`. Otherwise the next is planned after the first one's departure, or at another charger. |
| A low `limit` drops `unknown` vehicles | [Fixed](bugs/clients-readiness-limit-drops-unknown.md) |
| A takeover moves the end of a finished session by up to 3 s | Its probable cause, the cached `Status`, is [fixed](bugs/record-takeover-doubles-energy.md). Those runs were not repeated. |
| After a takeover, a van at a cut-off OCPP charger reads as not plugged in, and `on_track` | Reproduced, and [fixed](bugs/fleet-takeover-makes-cut-off-van-on-track.md): it reads `unknown` |
| A plan within a false 100% serves the van last | [Fixed](bugs/fleet-false-full-sample-outlasts-correction.md) |
| A price sheet with one column for the range is refused | [Fixed](bugs/sheets-refuse-ordinary-forms.md), without a real export to test it |

## What those tests left out

| Subject | State |
|---|---|
| A rolling upgrade and its rollback | Run from v0.5.0 under load. It found [one bug](bugs/operator-documented-upgrade-order-doubles-energy.md). |
| A site node's relay to a CSMS | Run. It found [one bug](bugs/sites-csms-redials-delay-safety-cut.md). |
| The dashboard | Tested since, which found [wrong texts and old states](bugs/dashboard-shows-old-state-as-live.md) |
| Wrong or stepped wall clocks of servers, memory snapshots, forced divergence, the billing outbox beside the stores' faults, and 1,000,000 rules | Not tried for this list |
| Security profile 3, native chargers on another TLS stack, and readiness with OCPP 2.0.1 | Not tried for this list |
| The browser and code flows of sign-on, a real Keycloak, Dex or OpenLEADR server, and the units under systemd | Not tried for this list |
| `gap` at the retention and after a restore, HTTP/2, `mqtts`, HAProxy, and a real night across a change of the clocks | Not tried for this list |
