# Design journal

One file for each key decision: the problem, the options with their numbers, and what failed. An entry describes the code as it was
then; [docs/](../docs) describes it as it is.

## Safety

- [Leases and failover](lease-and-failover.md)
- [Ceilings: tight, or with slack and written behind](ceilings.md)
- [A grant authority and delivery machines](reconciler-split.md)
- [Slow, late and silent chargers](liveness.md)
- [Scheduled caps as steps](scheduled-caps.md)
- [Where a draining charger counts after an edit](topology-edits.md)
- [Edits that make a physical assumption less safe](unsafe-edits.md)
- [Confirming a rewiring](rewiring.md)
- [Clients declare the fields that they know](client-schemas.md)
- [Confirming a restore](restore-confirmation.md)
- [An archive, and a restore that fails closed](restore-archive.md)
- [Witnesses of a restore](restore-witnesses.md)
- [Caps across depots](totals.md)
- [Base load and meters](base-load.md)
- [How much a meter may free](overload-bound.md)
- [Exports and watts in readings](meter-units.md)
- [The image and the Helm chart](containers.md)
- [OpenADR](openadr.md)
- [Single sign-on](sign-on.md)
- [Slow meters, and meters that include the chargers](slow-and-grid-meters.md)
- [Pauses, paced increases and measured current](vehicles.md)
- [Limits in watts at AC chargers](watts-at-ac-chargers.md)
- [OCPP behind the same grant authority](ocpp.md)
- [OCPP chargers that break the specification, and outages of the CSMS](ocpp-quirks.md)
- [OCPP billing through an outbox](ocpp-billing.md)
- [Resuming a transaction that has ended at 0 A](ocpp-resume.md)
- [Where the gateway departed from the OCPP specification](ocpp-conformance.md)
- [What chargers report of their connectors](connectors.md)
- [Allocation: the whole depot, or only what a change affects](allocation.md)
- [Fallbacks that follow the vehicles](offline-fallbacks.md)
- [A site node: the process, its uplink and its key](site-node.md)
- [A site's spool of unsent records](site-spool.md)
- [Vehicles behind an OCPP charger's blocked queue](blocked-ocpp-queues.md)
- [The rules that let a site node grant without the store](site-rules.md)
- [A takeover from a site node that may still run](site-takeover.md), which was left out
- [Charging to a departure time](charge-planning.md)
- [Steady currents for tapers and outages](steady-currents.md)
- [Storing departures and tags, and replacing a roster](departures.md)

## The store

- [The store: the Raft library with our own node around it](store-choice.md)
- [The store's state machine and its write path](state-machine.md)
- [Recovering a store node whose disk may be old](store-recovery.md)
- [Idempotency keys: a table for each tier, and a watermark for each token](key-watermarks.md)
- [Keeping the data of earlier releases away from the present code](old-data.md)
- [Versions and state checksums](versions-and-checksums.md)
- [A store proves its state before it serves](state-proof.md)
- [Starting all stores in a second](store-start.md)
- [The store at ten times the load](store-density.md), and [a second pass](store-costs.md)
- [One monotonic store clock](store-clock.md)
- [Keeping the audit trail](audit-trail.md)
- [A record of when caps held](cap-history.md)
- [A record store beside the control state](record-store.md)
- [Moving the audit trail and the cap history to the record store](history-records.md)
- [Counting each watt-hour once](energy-records.md)
- [Answering an OCPP start or stop only once it is stored](ocpp-session-durability.md)
- [A stream of events](events.md)
- [Commissioning without a stop](commissioning.md)
- [One account of exposure](exposure-account.md)
- [Evidence for enforced, and for an excess](evidence.md)
- [Reading a history of 400 depots](history-export.md)

## Failures

- [Failure detection in the store](failure-detection.md)
- [Zones that are far apart and lose packets](zones.md)
- [A second path around a silent gateway](second-path.md)
- [Getting past a frozen api node](client-failover.md)
- [Dry runs that match the write](previews.md)
- [Storm: 20,000 reconnects beside a takeover](storm.md)
- [Climbing out of a reconnect storm](reconnect-storm.md)
- [A starved leader and full disks](gray-failures.md)
- [The tails on cellular links](cellular.md)
- [Faults on separate machines](separate-machines.md)
- [Keeping one tenant's requests from delaying another's safety cut](isolation.md)
- [Large work beside safety cuts](large-work.md)
- [Saturated controllers, and whose writes to shed](load-shedding.md)

## Speed

- [Figures without the governor](figures.md)
- [Figures of the first release](first-release-figures.md)
- [The baseline](baseline.md)
- [The write path without the governor](hot-path.md)
- [The path from the controller to the charger](relay-path.md)
- [CPU at peak: the cost is waking threads](wakeups.md)
- [50,000 rule changes a second on one machine](write-throughput.md)
- [Flip: changing all 60,000 targets at once](flip.md)
- [Gateway I/O: an event loop instead of a goroutine for each connection](gateway-io.md)
- [More chargers for each gateway](gateway-density.md)
- [A gateway's overload must end with its cause](gateway-overload.md)
- [An OCPP charger's state is never in the cache](cache-misses.md)
- [TLS resumption across gateways, and handshake admission](tls-resumption.md)
- [Decoding and serving REST requests](rest-api.md)
- [The write path of an api node](write-path.md)
- [Batching as the load demands, and the runtime's settings](adaptive-batching.md)
- [Bounding the memory of an api node](api-memory.md)
- [Ten times the fleet](scale-out.md)
- [A controller's CPU and memory for each charger](controller-density.md)
- [Taking over 150,000 chargers](takeover-at-scale.md)
- [A controller on a slower machine](slow-controllers.md)
- [Where the time goes](time-accounting.md)
- [The figures after the work on density](density-figures.md)
- [The figures of the release with format version 5](release-figures.md)
- [Memory and disk over 30 minutes](soak.md)
- [What the bug fixes since cd1c64c cost in speed](cost-of-fixes.md)
- [What the redesigns since 935a1abd cost in speed](cost-of-redesigns.md)

## Operation

- [Credentials: two CAs, roles instead of host names, no ML-KEM](credentials.md)
- [Revocation, reload and CA rotation](revocation.md)
- [Alerts that follow lasting faults, and the runbook followed word for word](alerts.md)
- [A dashboard that does not mislead](dashboard.md)

## Checks

- [Simulation](simulation.md)
- [Tests that survive a redesign](test-redesign.md)
- [Data of earlier releases as a test](released-data.md)
- [Upgrading a running v0.4.0 cluster](upgrade-check.md)
- [The duration of CI](ci-duration.md)
- [The verifier](verifier.md)
- [Injecting faults into real processes](chaos.md)
- [The independent check](independent-check.md)
- [One recorded check of all features together](recorded-check.md)
- [Reviews of changes to tests and checkers](check-reviews.md)
- [Assumptions about libraries, and the caveats in the docs](library-assumptions.md)
- [Weak tests, and the mixed fault runs on one machine](weak-tests.md)
- [The outcome of each suspicion](leads.md)

## Bugs

- [Why the fixes stopped converging](fix-convergence.md)
- [The rare violations of a sweep, by cause](sweep-causes.md)
- [What bounds the queues of facts](fact-queues.md)
- [Offline sites in totals](offline-sites-in-totals.md)
- [The age of a reading](reading-deadlines.md)
- [The record store in a restore or override](restore-records.md)
- [Sessions and events that no takeover changes](stable-records.md)
- [Two Raft groups on the same members](two-groups.md)
- [Running beside v0.5.0](version-6.md)
- [What the fixes after v0.5.0 cost the main job](fix-costs.md)
- [The cold start of 600,000 chargers](cold-start.md)
- [Heap headroom by the cost of a collection](collector-headroom.md)
- [Safety cuts beside bulk data on slow links](early-updates.md)
- [A failover that waits for no backlog](failover-backlog.md)
- [An outage must end with its cause](outage-recovery.md)
- [`ready` and `on_track` as promises](readiness-promises.md)
- [Stores on slow machines](slow-stores.md)
- [Waits that spare CPU does not need](stage-waits.md)
- [The gateway keeps its own TLS 1.3 record layer](tls-records.md)
- [Refusing writes that wait in their clients](write-limiter.md)
- [OCPP on six cores, with a CSMS, and the cost of a frame](ocpp-cpu.md)
- [Mutations that random schedules catch slowly](slow-mutations.md)
- [Outcomes of the suspicions about v0.5.0](leads-v0.5.0.md)
- [Needless stops that stay](needless-stops.md)
- [Fewer vehicles short on overloaded nights](overloaded-nights.md)
- [Upgrading a running v0.5.0 cluster, one node at a time](rolling-upgrade-check.md)
- [Promises that had been narrowed](narrowed-promises.md)
- [The bug entries, by area](bugs/README.md)
