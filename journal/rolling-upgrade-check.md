# Upgrading a running v0.5.0 cluster, one node at a time

## Problem

The releases' recorded data shows that a stopped cluster opens. It shows nothing of two versions side by side, or of a rollback.

## Method

The independent test of the operator's tools, run by a model, moved clusters between b90c7a6e and 3910687e on four shared cores. Each had 3 stores, 3 controllers, 3 gateways, 2 api nodes, 3 sites, a CSMS and the archiver.
The load had native and OCPP chargers, totals, meters, tariffs and departures, and cut off or rebooted some chargers. Leases were counted in the depots without that.

## Results

| Steps | Faults of servers | Chargers | Audited writes | Billing messages | Connectors without session ids whose energy was too high |
|---|---|---|---|---|---|
| Stores first: up, back, up, finalize | None | 189 | 7,593 | 6,320 | 20 of 26 |
| One node of each role, two stores, one back, all up, finalize | 9, one at a time, with an empty disk | 195 | 7,424 | 4,634 | 3 of 19 |
| Sites, api nodes, gateways, controllers, stores, finalize | None | 149 | 4,160 | 3,750 | None |
| Two stores, an empty disk at each version, all up, back, up, finalize | 2 pauses, 3 outages of the CSMS, a site's uplink | 138 | 8,307 | 9,111 | 1 of 11 |

No run exceeded a cap, lost an acknowledged write or billing message, expired a counted lease, or diverged. The energy is [a fault of v0.5.0](bugs/operator-documented-upgrade-order-doubles-energy.md), which changed the manual's order.
In the first three runs, 2 to 10 native sessions were incomplete or missing. Those that were read overlap an outage of a charger whose firmware keeps one ended session. Two runs had a `paused_seconds` that was 22 to 35 s too high at two OCPP chargers.

Mixed stores also took 390,000 keyed writes past the eviction of keys, and 4 minutes of random edits with restarts and restores, without a divergence. 38 OCPP cases passed with only the gateways upgraded, and with only the stores and controllers.

## What mixed versions still show

- An owner of v0.5.0 takes no early updates, so bulk traffic delays its cuts, by up to 17 s on 256 kbit/s.
- While the record store's leader has v0.5.0, an upgraded api node answers `GET /v1/energy/depots` with 422.
- Before the finalization, a site that was stopped online and starts in an outage loses that outage's events, without a `gap`.
