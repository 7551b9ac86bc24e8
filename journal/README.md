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
- [Confirming a restore](restore-confirmation.md)
- [Caps across depots](totals.md)
- [Base load and meters](base-load.md)
- [Pauses, paced increases and measured current](vehicles.md)
- [OCPP behind the same grant authority](ocpp.md)
- [OCPP chargers that break the specification, and outages of the CSMS](ocpp-quirks.md)
- [Allocation: the whole depot, or only what a change affects](allocation.md)

## The store

- [The store: the Raft library with our own node around it](store-choice.md)
- [The store's state machine and its write path](state-machine.md)
- [Recovering a store node whose disk may be old](store-recovery.md)
- [Versions and state checksums](versions-and-checksums.md)
- [Keeping the audit trail](audit-trail.md)
- [A record of when caps held](cap-history.md)
- [One account of exposure](exposure-account.md)
- [Reading a history of 400 depots](history-export.md)

## Failures

- [Failure detection in the store](failure-detection.md)
- [A second path around a silent gateway](second-path.md)
- [Getting past a frozen api node](client-failover.md)
- [Dry runs that match the write](previews.md)
- [Storm: 20,000 reconnects beside a takeover](storm.md)
- [The tails on cellular links](cellular.md)
- [Faults on separate machines](separate-machines.md)
- [Keeping one tenant's requests from delaying another's safety cut](isolation.md)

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
- [TLS resumption across gateways, and handshake admission](tls-resumption.md)
- [Decoding and serving REST requests](rest-api.md)
- [Bounding the memory of an api node](api-memory.md)
- [Ten times the fleet](scale-out.md)
- [Memory and disk over 30 minutes](soak.md)
- [What the bug fixes since cd1c64c cost in speed](cost-of-fixes.md)

## Operation

- [Credentials: two CAs, roles instead of host names, no ML-KEM](credentials.md)
- [Revocation, reload and CA rotation](revocation.md)
- [Alerts that follow lasting faults, and the runbook followed word for word](alerts.md)
- [A dashboard that does not mislead](dashboard.md)

## Checks

- [Simulation](simulation.md)
- [Data of earlier releases as a test](released-data.md)
- [The duration of CI](ci-duration.md)
- [The verifier](verifier.md)
- [Injecting faults into real processes](chaos.md)
- [The independent check](independent-check.md)
- [Reviews of changes to tests and checkers](check-reviews.md)
- [Assumptions about libraries, and the caveats in the docs](library-assumptions.md)
- [The outcome of each suspicion](leads.md)

## Bugs

- [The step of an `acknowledged` charger withheld its current](bug-acknowledged-step-withholds-current.md)
- [OCPP chargers refuse an added gateway](bug-added-gateway-lacks-hosts.md)
- [An added OCPP charger was granted current that others held under a secured cap](bug-added-ocpp-charger-exceeds-secured-cap.md)
- [The densest accepted requests take gigabytes of an api node](bug-api-memory-of-dense-bodies.md)
- [A limited token's audit trail changed when a charger moved](bug-audit-follows-present-topology.md)
- [`cluster backup` uses the wrong directory, and does not sync it](bug-backup-directory.md)
- [A backup drops the only copy of a `StopTransaction` that has an `idTag`](bug-backup-drops-billing.md)
- [A backup of format version 4 starts with `ampgrant-backup 3`](bug-backup-header-version.md)
- [`cluster backup` replaces a good backup with an HTML page](bug-backup-replaced-by-html.md)
- [`cluster backup` replaces a symbolic link or a pipe](bug-backup-replaces-link.md)
- [A rise of the base load exceeds a rating until the cut (open)](bug-base-load-rise-exceeds-rating.md)
- [One meter's brief excesses displace those of other rules](bug-brief-excesses-displace-others.md)
- [A ramp of caps overflowed the step ceilings of a record](bug-cap-ramp-overflows-step-ceilings.md)
- [Three exceeded caps under a wrong clock of the store](bug-caps-under-wrong-clocks.md)
- [The verifier took the excess of uncontrolled chargers for an invented one](bug-chaos-uncontrolled-excess.md)
- [A charger's rule read `inactive` after its depot was renamed](bug-charger-rule-inactive-after-depot-rename.md)
- [The search for a charger failed without a store majority](bug-charger-search-needs-store.md)
- [A large fleet's claims outlasted a gateway's stream timeout](bug-claims-exceed-stream-timeout.md)
- [A cloned device replaced its standby session in a loop](bug-cloned-device-standby-loop.md)
- [A charger with a colon in its id cannot log in](bug-colon-in-charger-id.md)
- [Concurrent lists exhausted the leader's memory](bug-concurrent-lists-exhaust-memory.md)
- [The confirmation of a restore broke an enforced total](bug-confirm-exceeds-total.md)
- [An OCPP charger ended its drain with a stop that it contradicted](bug-contradicted-stop-ends-drain.md)
- [A controller starts with the unit's empty `HOST_ADDRESS`](bug-controller-advertises-no-host.md)
- [Accepted load delayed safety cuts and expired leases](bug-controller-overload.md)
- [A corrected clock of an OCPP charger stopped its vehicle ahead of a scheduled cap](bug-corrected-clock-stops-a-vehicle.md)
- [A store with a corrupt identity never rejoined](bug-corrupt-identity.md)
- [A leader sent its corrupt snapshot without end](bug-corrupt-leader-snapshot.md)
- [An api node with a gateway's credentials was ready](bug-credentials-of-another-role.md)
- [An expired certificate for the CSMS made every gateway unready](bug-csms-certificate-fails-readiness.md)
- [An invalid line in `--csms-passwords` discards a change silently](bug-csms-password-reload.md)
- [Ditto marks in a sheet drop rows and shift columns](bug-csv-ditto-marks.md)
- [A range of phases with spaces is read as two phases](bug-csv-phase-range.md)
- [Data rows above a sheet's header are dropped](bug-csv-rows-above-header.md)
- [The cluster read healthy while a follower was cut off from its clients](bug-cut-off-follower-reads-healthy.md)
- [An owner without the store answered `enforced`](bug-cut-off-owner-answers-enforced.md)
- [A cut, or a second transaction, passed for proof of lost profiles](bug-cut-proves-lost-profiles.md)
- [`--daily 4-9pm` is saved as 04:00 to 21:00](bug-daily-range-with-one-suffix.md)
- [A daily total stopped vehicles for the base load of a depot whose window was closed](bug-daily-total-counts-closed-zone.md)
- [Controllers read "running" while all stores were down](bug-dashboard-controllers-green.md)
- [The dashboard drops a list of all weekdays](bug-dashboard-drops-all-weekdays.md)
- [Editing a rule in the dashboard changed its reason](bug-dashboard-edit-changes-reason.md)
- [The review of a later cap claimed its effect at that time](bug-dashboard-later-uses-present-rules.md)
- [The dashboard said that a refused Stop may still take effect](bug-dashboard-refused-retry.md)
- [Without a preview, the dashboard did not say that an edit lifts a cap](bug-dashboard-review-omits-lift.md)
- [Pages of shortfalls skipped rows, and ended silently](bug-dashboard-shortfall-pages.md)
- [The dashboard kept messages that no longer held](bug-dashboard-stale-messages.md)
- ["Waiting will help" ignored phases](bug-dashboard-waiting-ignores-phases.md)
- [The Go client keeps using a dead HTTP/2 connection](bug-dead-http2-connection.md)
- [Deleting a cap just before its start ended the minimum pause](bug-deleted-cap-ends-min-pause.md)
- [A depot's removal gave its total a `no_owner` gap](bug-depot-removal-makes-no-owner-gap.md)
- [A disconnect stopped the neighbours of a settling charger before a scheduled cap](bug-disconnect-while-settling-stops-neighbours.md)
- [The loss of a disk during another member's rejoin needs an override](bug-disk-loss-during-rejoin.md)
- [A repeat whose idempotency key was displaced overwrites a newer rule](bug-displaced-key.md)
- [The owner of a displaced rule lifts the safety cap that took its id](bug-displaced-owner-lifts-cap.md)
- [An enforced total is exceeded when a higher tier saves a rule under its id](bug-displaced-total-loses-budgets.md)
- [A distant member did not regain its vote](bug-distant-member-never-votes.md)
- [The time to a start in the year 2400 is negative](bug-distant-start-overflows.md)
- [A diverged store serves until its checksum is compared](bug-diverged-leader.md)
- [A scheduled total over acknowledged chargers lost secured](bug-division-withdraws-secured-total.md)
- [A drain ended although the charger measured current](bug-drain-ends-despite-measured-current.md)
- [A repeated retirement ended before the report of a loss of trust](bug-drain-precedes-report.md)
- [A draining charger ignored a loss of trust and added phases](bug-draining-charger-ignores-edit.md)
- [A draining OCPP charger's loss of trust reached neither the renamed depot nor a total](bug-draining-charger-loses-trust-unseen.md)
- [A draining charger's overdraw reached neither the renamed depot nor a total](bug-draining-charger-overdraws-unseen.md)
- [A dry run listed changes under an unrelated total](bug-dry-run-lists-unrelated-total.md)
- [Dry runs omitted vehicles that the write stops or resumes](bug-dry-run-misses-stops.md)
- [A limited token's dry run lists other depots' chargers, and says that their total is lifted](bug-dry-run-of-displaced-rule.md)
- [The dry run of a new total rounded differently from the write](bug-dry-run-of-new-total-rounds-differently.md)
- [A cap that moved to an earlier start stranded OCPP vehicles at their early step](bug-earlier-cap-strands-early-step.md)
- [`rule set` of the first release drops a cap in watts](bug-earlier-cli-drops-watts.md)
- [An OCPP charger's early step blocked a cap that it fitted](bug-early-step-blocks-new-cap.md)
- [A vehicle's timers ignored a step that the charger took early](bug-early-step-ignores-timers.md)
- [An edit made an owner forget a jump of the store's clock](bug-edit-forgets-clock-jump.md)
- [A shorter `min_pause_seconds` did not release a paused vehicle](bug-edit-keeps-long-timer.md)
- [An edit onto the wrong circuit or phase needs no confirmation (open)](bug-edit-onto-wrong-circuit.md)
- [Edits understated what a cut-off charger's grant allows](bug-edit-undercounts-held-grant.md)
- [A store that still replays its log keeps the leadership](bug-elected-store-still-replays.md)
- [After a stall, the election timeout took the whole second of P7](bug-election-timeout-uses-whole-second.md)
- [An empty `--depot` removes all other depots, and an empty `--prefix` prunes the tier](bug-empty-flag.md)
- [One invalid topology exhausts an api node's memory](bug-errors-repeat-long-ids.md)
- [`explain` named an operator's rule instead of an equal safety rule](bug-explain-hides-safety-rule.md)
- [`rule apply` refuses an export that has a rule of a removed charger](bug-export-with-removed-target.md)
- [A failed depot stayed stopped and answered `enforced`](bug-failed-depot-answers-enforced.md)
- [A failed `init node` leaves credentials that no command accepts](bug-failed-init-node.md)
- [A failed override could not be repeated](bug-failed-override-hides-log.md)
- [A stream stays open after a failed send](bug-failed-send-leaves-stream-open.md)
- [Four lasting faults raised no alert](bug-faults-without-alert.md)
- [A total's first division added the loads of different phases](bug-first-division-adds-phases.md)
- [A total's first division stopped vehicles beside a metered depot](bug-first-division-ignores-readings.md)
- [A total's first division trusted any reported minimum](bug-first-division-trusts-minimum.md)
- [A fleet or label cap read `enforced` while a removed depot's chargers drew current](bug-fleet-cap-omits-removed-depot.md)
- [One depot's floors stopped vehicles in another](bug-floor-stops-other-depot.md)
- [A cut-off charger's panel kept a vehicle on another circuit paused](bug-frozen-panel-freezes-depot.md)
- [A takeover turned a lasting excess into counted brief ones](bug-gap-splits-excess-into-brief-ones.md)
- [A handshake during a renewal kept the node's old key](bug-handshake-keeps-old-key.md)
- [Handshakes without a token delay a safety client's new connection](bug-handshakes-delay-new-connections.md)
- [A header of 24,000 bytes is accepted](bug-header-exceeds-limit.md)
- [The cluster read healthy while no write committed](bug-healthy-while-disks-stall.md)
- [A topology write that is held after a restore delays a safety batch](bug-held-drain-delays-safety-batch.md)
- [The cap history confused two versions that were saved within a second](bug-history-confuses-quick-versions.md)
- [A total's history missed the second of two equal rises](bug-history-drops-equal-rise.md)
- [After a takeover, a certain excess was recorded as a gap](bug-history-gap-hides-certain-excess.md)
- [While commits stalled, the history read `enforced` for an exceeded cap](bug-history-hides-stalled-commits.md)
- [After a stall of the stores, the history shows an excess that did not happen](bug-history-invents-excess-after-store-stall.md)
- [The history understated a charger that an edit had put under a rule](bug-history-misses-joined-charger.md)
- [The history missed the start of a fleet rule that arrived with an edit](bug-history-misses-start-before-edit.md)
- [The history omitted an excess between a cap's start and the next reading](bug-history-omits-maximum-before-a-reading.md)
- [The history ignored that a rule's circuit or charger had gone](bug-history-outlasts-scope.md)
- [The cap history stated two uncertain loads as excesses](bug-history-states-uncertain-loads.md)
- [After a slow commit, the history read `enforced` for a new cap that was exceeded](bug-history-trusts-report-before-commit.md)
- [A controller that returned from a partition took depots before it had gateways](bug-isolated-controller-takes-depots.md)
- [A jump of the store's clock during a takeover broke a scheduled total](bug-jump-during-takeover.md)
- [`key revoke FILE` revokes only the first certificate](bug-key-revoke-several-certificates.md)
- [A first `dev` run that was killed early left a directory that no run accepts](bug-killed-first-dev-run.md)
- [A label edit exceeded the limit of 16 totals, which then blocked all totals of the tier](bug-labels-exceed-total-limit.md)
- [Legal tokens made the directory too large to send](bug-large-token-directory.md)
- [A large complete update ends its own session](bug-large-update-fills-outbox.md)
- [The late copy of a refused write applies if it has no call time](bug-late-copy-without-call-time.md)
- [Late samples of a settling vehicle passed for an overdraw](bug-late-samples-pass-for-overdraw.md)
- [A leader that had lost its clients kept leading](bug-leader-without-clients.md)
- [One region's token used up the label rules of its tier](bug-limited-token-uses-up-quota.md)
- [Limits outlasted a reading that a clock step or a reset had ended](bug-limits-outlast-discarded-reading.md)
- [A list flag drops all values after a line break](bug-line-break-in-flag.md)
- [A proxy's `Retry-After` makes the CLI wait for hours](bug-long-retry-after.md)
- [A long settle time dropped a charger to its fallback before each scheduled cap](bug-long-settle-steps-to-fallback.md)
- [The steps of a lost grant stopped an OCPP vehicle](bug-lost-grant-steps-count-as-taken.md)
- [The cut of a lost increase raised a charger under a pending cap](bug-lost-increase-rises-under-pending-cap.md)
- [Five kinds of OCPP charger kept their trust after losing their profiles](bug-lost-profiles-unnoticed.md)
- [A charger whose setup a restore had lost took an uncontrolled neighbour's current](bug-lost-setup-shares-current.md)
- [A lost stop cancelled the minimum pause of a later expiry](bug-lost-stop-cancels-min-pause.md)
- [A lower `max_amps` freed the current of a charger that ignores limits](bug-lower-max-amps-frees-overdrawn-current.md)
- [A store member at another member's address read as reachable](bug-member-alias-reads-reachable.md)
- [A store that resumes from a snapshot of its memory can lose writes](bug-memory-snapshot-rollback.md)
- [A moved charger drained with its old `settle_seconds`](bug-moved-charger-keeps-short-settle-time.md)
- [An OCPP charger whose setup was interrupted left its depot while it still drew current](bug-moved-ocpp-charger-exceeds-cap.md)
- [A new store leader moved the rest of a controller's share at once](bug-new-leader-drops-balancing.md)
- [A change of the store's leader recorded an excess of a cap that held](bug-new-session-records-false-excess.md)
- [A new token inherits the idempotency keys of a revoked one with its id](bug-new-token-inherits-keys.md)
- [A new token gets 401 directly after an outage of the store](bug-new-token-refused-after-outage.md)
- [A new token got 401 while unknown tokens flooded the node](bug-new-token-refused-in-flood.md)
- [A new total that does not bind pauses one vehicle to start another](bug-new-total-moves-minimums.md)
- [A total that was saved after a depot's removal omitted that depot](bug-new-total-omits-removed-depot.md)
- [`null` creates an unlimited token, and drops a schedule](bug-null-fields.md)
- [The session of an abandoned connection went on using the CSMS](bug-ocpp-abandoned-connection.md)
- [A clock-aligned mean passed for an overdraw](bug-ocpp-aligned-mean.md)
- [The availability of one EVSE prevented the resume at all others](bug-ocpp-availability-of-other-evse.md)
- [A backup held drivers' PINs and id tags](bug-ocpp-backup-driver-tokens.md)
- [A gateway answered a billing message before the store had its copy](bug-ocpp-billing-copy-not-stored.md)
- [In an outage, the gateway accepted a blocked id tag](bug-ocpp-blocked-tag-in-outage.md)
- [An interval of 300.0 turned the CSMS's acceptance of a boot into Pending](bug-ocpp-boot-interval.md)
- [After a restore, OCPP chargers waited a lease for each other](bug-ocpp-chargers-await-each-other.md)
- [The gateway's close in an outage left MicroOcpp unable to send](bug-ocpp-close-at-authorize-timeout.md)
- [After a boot, the CSMS could clear the gateway's default profile](bug-ocpp-csms-clears-limit.md)
- [An error of the CSMS made a charger drop a billing message](bug-ocpp-csms-errors-lose-billing.md)
- [The CSMS could make a disabled connector operative](bug-ocpp-csms-lifts-stop.md)
- [Status did not show a CSMS that refuses a charger](bug-ocpp-csms-refusal.md)
- [A current without a phase hid an overdraw of a three-phase charger](bug-ocpp-current-without-phase.md)
- [A delayed remote start charged the next vehicle for the previous driver](bug-ocpp-delayed-remote-start.md)
- [After a reconnect, a station kept the energy of a vehicle that had left](bug-ocpp-departed-energy.md)
- [A vehicle that came and left in a brief disconnect counted as paused](bug-ocpp-departed-vehicle-counts-as-paused.md)
- [Messages with many distinct keys took a gigabyte of a gateway's memory](bug-ocpp-distinct-keys-exhaust-memory.md)
- [In the default `limit_mode`, a station suspended both vehicles](bug-ocpp-divided-limit.md)
- [The CSMS got a billing message twice after a reconnect](bug-ocpp-duplicate-billing.md)
- [A session was stopped under the id of the previous vehicle's start](bug-ocpp-earlier-start-supplies-id.md)
- [The CSMS's profile calls got false answers directly after a reconnect](bug-ocpp-early-profile-call.md)
- [A foreign default profile survived if its limit equalled the first grant](bug-ocpp-equal-foreign-default.md)
- [In an outage of the CSMS, the report of an end blocks its own resume](bug-ocpp-failed-end-blocks-resume.md)
- [One message on which the CSMS failed held up all later bills for 24 hours](bug-ocpp-failing-message-blocks-billing.md)
- [On 2.0.1, a vehicle without a transaction had the wrong demand](bug-ocpp-finished-vehicle-demand.md)
- [The setup left foreign profiles that override the limit](bug-ocpp-foreign-profiles.md)
- [A disconnect made the gateway forget a missing guard](bug-ocpp-forgotten-guard.md)
- [An OCPP charger stayed at a frozen gateway for minutes](bug-ocpp-frozen-gateway.md)
- [The clear of level 0 left a charger without trust unlimited on each connection](bug-ocpp-guard-level-clear.md)
- [The setup of a model that rejects a held profile id repeated every second](bug-ocpp-held-profile-id-loops-setup.md)
- [After a reconnect, an idle first EVSE stopped the vehicle at the second](bug-ocpp-idle-first-evse.md)
- [A sample of an idle connector hid an overdraw for two minutes](bug-ocpp-idle-sample.md)
- [A sample of the inlet passed for an overdraw](bug-ocpp-inlet-sample.md)
- [A large failed stop displaced the only copy of a sample from the store](bug-ocpp-large-stop-displaces-copy.md)
- [A large stop was lost in a reconnect, or lost its samples without a warning](bug-ocpp-large-stop.md)
- [The end at one plug ended the other's transaction](bug-ocpp-late-end-at-second-plug.md)
- [An empty OCPP 1.6 charger kept a demand after a short session](bug-ocpp-late-start-revives-demand.md)
- [Leads on OCPP that needed no fix](bug-ocpp-leads.md)
- [After an edit of limit_mode, a default profile of the CSMS overrode the lease](bug-ocpp-limit-mode-keeps-default.md)
- [A status from an outage was lost in a reconnect](bug-ocpp-lost-status.md)
- [`measured_amps` outlasted an OCPP session](bug-ocpp-measurement-outlasts-session.md)
- [An overdraw that was reported on the neutral conductor was ignored](bug-ocpp-neutral-sample.md)
- [A station that reports by NotifyEvent kept its share when empty](bug-ocpp-notify-event.md)
- [A 2.0.1 charger that obeys a stop in an outage is reset, and not resumed](bug-ocpp-obeyed-stop-disables-evse.md)
- [Bugs of OCPP and the gateways that remain open](bug-ocpp-open.md)
- [The CSMS's Pending for a replayed boot was ignored](bug-ocpp-pending-boot.md)
- [A CSMS with an idle timeout dropped every charger between two heartbeats](bug-ocpp-pings-not-forwarded.md)
- [`charger qualify` trusted a version that it had not tested](bug-ocpp-qualify-one-version.md)
- [Qualification passed a model that charges with an unset clock](bug-ocpp-qualify-unset-clock.md)
- [Qualification trusted four kinds of model that lift their limit](bug-ocpp-qualify-untested-assumptions.md)
- [Qualification never tested 0 A](bug-ocpp-qualify-zero-limit.md)
- [A queued remote start reaches the next vehicle](bug-ocpp-queued-resume-outlasts-vehicle.md)
- [A queued status counts as current, and the previous driver gets a transaction](bug-ocpp-queued-status-without-timestamp.md)
- [A status from a charger's queue stopped its next vehicle](bug-ocpp-queued-vacancy.md)
- [A reconnect delayed a failed sample by 15 minutes](bug-ocpp-reconnect-delays-sample.md)
- [A rejected notification blocked all billing messages](bug-ocpp-rejected-notification.md)
- [A repeated report of the end prevents the resume in an outage](bug-ocpp-repeated-end-prevents-resume.md)
- [A repeated billing message reused its message id](bug-ocpp-repeated-message-id.md)
- [After a restore, a disabled connector stayed inoperative](bug-ocpp-restore-inoperative-connector.md)
- [A restore makes the CSMS record a transaction twice](bug-ocpp-restore-repeats-billing.md)
- [A restore that restarted every node stopped OCPP vehicles for a minute](bug-ocpp-restore-stops-vehicles.md)
- [A slow reply hides a change of vehicles, and the previous driver is billed](bug-ocpp-resume-behind-unanswered-end.md)
- [Many fast replies hide a change of vehicles](bug-ocpp-resume-between-fast-replies.md)
- [Retiring a device dropped the billing messages that the store kept for the CSMS](bug-ocpp-retire-loses-billing-copy.md)
- [A retired device reached the CSMS under its replacement's id](bug-ocpp-retired-device-reaches-csms.md)
- [Open: connectors with rotated phases pass for an overdraw](bug-ocpp-rotated-phases.md)
- [A second boot cancelled the setup for good](bug-ocpp-second-boot.md)
- [After a reconnect, a vehicle at an EVSE's second connector lost its current](bug-ocpp-second-connector.md)
- [The `Finishing` of the next driver passed for that of the previous one](bug-ocpp-second-finishing.md)
- [A second pause in an outage prevented the resume of a transaction](bug-ocpp-second-pause-prevents-resume.md)
- [Three schedules left an OCPP charger away from its target](bug-ocpp-seeds-below-target.md)
- [A setup cleared its own lease as a foreign profile](bug-ocpp-setup-clears-own-lease.md)
- [The setup deleted its own profiles on older libocpp](bug-ocpp-setup-deletes-guard.md)
- [The setup lifted the limit of a running transaction](bug-ocpp-setup-lifts-limit.md)
- [Two vehicles shared a limit that sufficed for one](bug-ocpp-shared-limit.md)
- [Vehicles stayed at 0 A without a fault after a slow or failed CSMS](bug-ocpp-silent-stranding.md)
- [Open: a slow CSMS delays the stop of a 1.6 charger that follows no limit](bug-ocpp-slow-csms-delays-stop.md)
- [Slow replies to another connector's samples prevent the resume](bug-ocpp-slow-samples-prevent-resume.md)
- [Samples of different times passed for an overdraw](bug-ocpp-stale-sample.md)
- [A charger in watts got a false warning that it lacks the power](bug-ocpp-start-sample-without-power.md)
- [Four wrong drivers and a stranded vehicle at the status barrier](bug-ocpp-status-barrier.md)
- [In an outage, a charger that follows no limit could not be stopped](bug-ocpp-stop-in-outage.md)
- [The stop of a dropped start reached the CSMS with the id -1](bug-ocpp-stop-of-dropped-start.md)
- [A briefly refused session stayed suspended](bug-ocpp-stop-precedes-start-reply.md)
- [`shortfalls` omitted a vehicle that must be plugged in again](bug-ocpp-stranded-shortfall.md)
- [A triggered sample passed for proof of a dropped billing message](bug-ocpp-triggered-sample.md)
- [One message without a reply blocked all later ones, unnoticed](bug-ocpp-unanswered-message.md)
- [A transaction that began behind a failed message was not stopped](bug-ocpp-unreported-restart.md)
- [A restart just after a 1.6 start lost its driver](bug-ocpp-unstored-driver.md)
- [A session whose stop the store had missed was never resumed](bug-ocpp-unstored-stop.md)
- [The usage limit of a station's first vehicle kept its second at 0 A](bug-ocpp-usage-limit-blocks-second-vehicle.md)
- [A vehicle that was lowered for its low draw stayed there in an outage](bug-ocpp-usage-limit-in-outage.md)
- [A vehicle that paused by itself never got current again](bug-ocpp-vehicle-pause.md)
- [A copy in the other OCPP version blocked a charger's billing](bug-ocpp-version-change-blocks-billing.md)
- [A lower voltage made a settling DC charger pass for overdrawing](bug-ocpp-voltage-edit-overdraw.md)
- [A paused session was resumed under another driver's id tag](bug-ocpp-wrong-driver.md)
- [A clock in the year 1 got a profile from the year 0](bug-ocpp-year-zero.md)
- [`--sequence` reads a zero-padded counter as octal](bug-octal-flags.md)
- [Old stores took over a recovered cluster](bug-old-majority-takes-over.md)
- [One wrong sample stopped every vehicle on a circuit](bug-one-wrong-sample-stops-depot.md)
- [Faults of the controller that stay open](bug-open-controller-faults.md)
- [Failures of random schedules that stay open](bug-open-simulation-seeds.md)
- [Faults of the store that stay open](bug-open-store-faults.md)
- [Operators' batches get a safety batch refused](bug-operator-batches-refuse-safety-batch.md)
- [A lag that operators cause gets utility writes refused](bug-operator-lag-refuses-utility-write.md)
- [An outage shortened the increase interval](bug-outage-shortens-increase-interval.md)
- [An override called an incomplete log complete](bug-override-claims-complete-log.md)
- [An override dated the loss after lost writes](bug-override-understates-loss.md)
- [An owner missed a step back of just over a minute](bug-owner-misses-clock-rewind.md)
- [A paced write failed after up to 12.5 s without a majority](bug-paced-write-outlasts-lost-majority.md)
- [`topology apply` exits with 3 after it has saved some parts](bug-partial-change-exit-code.md)
- [`init charger-password` on a full disk corrupts the file](bug-password-file-full-disk.md)
- [After one failed read, a removed password keeps working](bug-password-file-not-read-again.md)
- [One paused uncontrolled charger stopped its uncontrolled neighbours](bug-paused-uncontrolled-charger-stops-neighbours.md)
- [After an edit, an OCPP charger stepped too early and was restarted within its pause](bug-postponed-step-ends-min-pause.md)
- [After a power loss, the stores enforced the revoked keys of their snapshots](bug-power-loss-revives-revocation.md)
- [After a proxy's 408, a saved write is reported as refused](bug-proxy-hides-saved-write.md)
- [A proxy's JSON passed for a saved write](bug-proxy-json-passes-for-write.md)
- [Quarantined state filled a disk of the documented size](bug-quarantine-fills-disk.md)
- [A charger that was removed and added again lost its pause](bug-readded-charger-loses-timers.md)
- [One `reason` makes `rule export` fail, or is changed by it](bug-reason-breaks-export.md)
- [A charger that has recovered counted as slow until its next grant](bug-recovered-charger-stays-slow.md)
- [A refused standby session was not replaced for 6 hours](bug-refused-standby-session.md)
- [The delayed copy of a refused `PUT /v1/topology` undoes a later edit](bug-refused-topology-copy.md)
- [A node that missed a key's reinstatement stayed cut off](bug-reinstated-key-stays-refused.md)
- [A depot write of an earlier release gets 409 when it is repeated after the upgrade](bug-released-depot-write-repeat.md)
- [A reload installed partly copied credentials](bug-reload-installs-partial-files.md)
- [A removal was accepted beside a voter that stored nothing](bug-removal-costs-quorum.md)
- [Removing a depot took a draining charger off circuits on which it counted](bug-removed-depot-forgets-displacement.md)
- [A depot that drained after a restore was no longer awaited](bug-removed-depot-is-not-unreported.md)
- [Under a total, a removed depot counted at 230 V and in UTC](bug-removed-depot-loses-voltage-and-zone.md)
- [A rename discarded a reading above `max_base_load_amps`](bug-rename-drops-high-reading.md)
- [Renaming a depot erased its shortfalls](bug-rename-erases-shortfalls.md)
- [Renaming a circuit stops its vehicles for a round trip (open)](bug-rename-stops-vehicles.md)
- [Renaming a circuit stopped its uncontrolled OCPP chargers for good](bug-rename-strands-uncontrolled-charger.md)
- [Renewing one gateway disabled every charger's second path for 6 hours](bug-renewal-disables-second-path.md)
- [Repeated cuts hid the overdraw of a charger with a settle time](bug-repeated-cuts-hide-overdraw.md)
- [A repeated drain ended by a trust that a lost edit had withdrawn](bug-repeated-drain-ends-on-lost-trust.md)
- [`rule set` drops all but the last value of a repeated flag](bug-repeated-flag.md)
- [The api ignores all but the first value of a query parameter](bug-repeated-query-parameter.md)
- [A repeated `init renew` names a key that was never in use](bug-repeated-renewal-names-wrong-key.md)
- [An OCPP limit in watts kept a former phase count](bug-rephase-keeps-old-watts.md)
- [A member's former machine kept the membership changing](bug-replaced-store-blocks-rejoin.md)
- [A stuck charger without a meter counted at its lowered `max_amps`](bug-reported-limit-above-derating.md)
- [A charger's own claim excused its overdraw](bug-reported-limit-hides-overdraw.md)
- [A restart of a controller and a gateway stopped uncontrolled OCPP chargers under a cap](bug-restart-stops-uncontrolled-chargers.md)
- [After a restore, one offline charger delayed every cut by a lease](bug-restore-delays-cuts.md)
- [After a restore, a draining charger counted by its old config only](bug-restore-during-drain-overdraws.md)
- [An unconfirmed restore erased the steps of a lost cap](bug-restore-erases-secured-steps.md)
- [A restore forgot that a failed write had deleted the guard](bug-restore-forgets-lost-guard.md)
- [After a restore, a cut-off charger does not count where its controller reports it](bug-restore-ignores-reported-slot.md)
- [A restore loses evidence that no admin wrote](bug-restore-loses-evidence.md)
- [Repeating a longer lease after a restore freed a live lease's current](bug-restore-ocpp-lease-overdraws.md)
- [A restore raised an OCPP charger's profile by an earlier description](bug-restore-raises-profile-in-watts.md)
- [A restore raised a worst-case share](bug-restore-raises-worst-case-share.md)
- [Repeating a device's replacement after a restore overdrew the rating](bug-restore-replaced-device-overdraws.md)
- [A restore reused audit numbers](bug-restore-reuses-audit-numbers.md)
- [After a restore, an offline depot stops the vehicles of the other depots under a total](bug-restore-stops-depots-under-total.md)
- [A restore undoes a later revocation](bug-restore-undoes-revocation.md)
- [An unconfirmed restore stops more vehicles than a restored total needs (open)](bug-restored-total-stops-too-many.md)
- [After a restore, a retired device freed its replacement's current](bug-retired-device-frees-lost-replacement.md)
- [A retried removal of an unknown member reads as done](bug-retried-removal-of-unknown-member.md)
- [A controller at another's address leaves depots without routes](bug-reused-controller-address.md)
- [A revoked admin token removes a store member and downloads a backup](bug-revoked-admin-changes-members.md)
- [Revoking a gateway's key does not end the use of its credentials (open)](bug-revoked-gateway-stays-trusted.md)
- [A revoked store did not always say why it was not ready](bug-revoked-store-names-no-cause.md)
- [A revoked token writes with the rights of the new token that has its id](bug-revoked-token-after-rotation.md)
- [A cut-off api node accepts a revoked token for status queries](bug-revoked-token-on-cut-off-node.md)
- [A rotation replaced short certificates by ones for 10 years](bug-rotation-extends-validity.md)
- [The check before the end of a CA rotation missed chargers with passwords](bug-rotation-misses-password-chargers.md)
- [An operator's rule blocked a safety cut by using its id](bug-rule-id-blocks-safety-write.md)
- [An operator's rules make a depot's status answer 429](bug-rules-block-depot-status.md)
- [Hundreds of thousands of rules that start at once delay safety cuts (open)](bug-rules-start-at-once.md)
- [A scheduled total stopped vehicles that it had room for](bug-scheduled-total-divided-too-late.md)
- [An override called the log of an unconfirmed recovery complete](bug-second-override-claims-complete-log.md)
- [A repeated restore ignores a report, or takes an old one for current](bug-second-restore-drops-report.md)
- [A second restore hid the loss of the first](bug-second-restore-hides-loss.md)
- [A second restore brought back chargers that had drained before its backup](bug-second-restore-undoes-removal.md)
- [A second restore undoes the repeated revocation of a key](bug-second-restore-undoes-repeated-revocation.md)
- [A repeated restore undoes a revocation, although the nodes kept running](bug-second-restore-undoes-revocation.md)
- [A higher settle time beside a silent charger stopped a neighbour for a lease](bug-settle-edit-stops-neighbour.md)
- [`shortfalls` omitted a stopped vehicle and listed a satisfied one](bug-shortfalls-misjudge-vehicles.md)
- [A slow charger restarted within its minimum pause](bug-slow-charger-restarts-within-min-pause.md)
- [Cuts wait for seconds after all stores lose power](bug-slow-restart-of-all-stores.md)
- [A re-elected leader committed fragments of its earlier term](bug-stale-fragments.md)
- [A stalled owner and a step back of the store's clock prolonged a reading](bug-stall-and-step-back-prolong-reading.md)
- [A stalled HTTP/2 client keeps its token's reads refused](bug-stalled-http2-client.md)
- [A stated `voltage` of 230 can be changed without a confirmation](bug-stated-default-voltage.md)
- [One charger's Status stopped its depot and crashed the controller](bug-status-after-reboot-stops-depot.md)
- [Status gave a silent charger's stored ceiling as its limit](bug-status-gives-ceiling-as-limit.md)
- [Status missed a step that a charger takes early](bug-status-misses-early-step.md)
- [A total recorded a false excess when one of two meters stopped](bug-stopped-meter-records-false-total-excess.md)
- [A takeover just after an increase ended its interval](bug-takeover-ends-increase-interval.md)
- [A takeover gave a meter's free current to a slow charger](bug-takeover-favors-slow-charger.md)
- [A stop that no owner had stored or seen started no minimum pause](bug-takeover-loses-unstored-pause.md)
- [A takeover started a minimum pause for a vehicle that was only waiting](bug-takeover-pauses-waiting-vehicle.md)
- [A takeover with new connections stopped all OCPP vehicles that were settling](bug-takeover-stops-settling-ocpp-vehicles.md)
- [A takeover withdrew `enforced` beside a step that the cap did not need](bug-takeover-withdraws-enforced-beside-a-step.md)
- [A takeover just after a cut withdrew `enforced`](bug-takeover-withdraws-enforced.md)
- [A stall, or a jump that was counted twice, withdrew `secured`](bug-takeover-withdraws-secured.md)
- [Tests bound ports that they had not reserved](bug-tests-bind-unreserved-ports.md)
- [The README's test command failed on two cores](bug-tests-fail-on-two-cores.md)
- [An operator's rule id still blocks `rule apply --tier safety`](bug-tier-flag-hides-rule-id.md)
- [`topology apply` saved most of a change that exceeds the fleet's limits](bug-topology-parts-exceed-fleet-limit.md)
- [The repeat of a saved `PUT /v1/topology` gets 409, or reports a removal that did not happen](bug-topology-repeat.md)
- [A large `PUT /v1/topology` can get 503 because its decoding is slow](bug-topology-timeout-includes-decoding.md)
- [A total read `enforced` just after a reading that exceeded it](bug-total-enforced-after-high-reading.md)
- [A total read `enforced` until its owner's report of an excess was saved](bug-total-enforced-until-report.md)
- [A total's history was judged, named and shown by single depots](bug-total-history-per-depot.md)
- [A total's history took the gaps of depots outside its scope](bug-total-history-takes-outside-gap.md)
- [A total counted one draining charger in every later depot](bug-total-multiplies-draining-charger.md)
- [A total omitted the high reading of a renamed depot](bug-total-omits-renamed-high-reading.md)
- [A total's status goes by a read from before its owners' reports](bug-total-status-lags-report.md)
- [A total stayed stuck beside inherited steps](bug-total-stuck-beside-inherited-steps.md)
- [A total pauses vehicles that fit, if a depot's minimums differ (open)](bug-total-wastes-mixed-minimums.md)
- [An unchanged `PUT /v1/topology` returns the version of another client's edit](bug-unchanged-topology-version.md)
- [Before a confirmation, an OCPP charger alternated between two limits](bug-unconfirmed-ocpp-limit-alternates.md)
- [An unconfirmed restore admitted a session that a lost cap had refused](bug-unconfirmed-restore-admits-session.md)
- [A charger's step was undone before a restore was confirmed](bug-unconfirmed-step-is-undone.md)
- [A derated uncontrolled charger kept its depot `over_cap`](bug-uncontrolled-charger-always-over-cap.md)
- [With the default trust, a vehicle got 0 A under a roomy cap](bug-uncontrolled-chargers-get-nothing.md)
- [A member that computed its checksum late counted no mismatch](bug-uncounted-checksum-mismatch.md)
- [A store member could be added at an address that no node can dial](bug-undialable-member-address.md)
- [The undo of a recovery called the archived log complete](bug-undo-claims-complete-log.md)
- [A charger that answered no fence overdrew unnoticed](bug-unfenced-charger-overdraws-unseen.md)
- [A cap read `enforced` while a draw above `max_amps` awaited its proof](bug-unproven-draw-reads-enforced.md)
- [Datagrams to an unreachable depot block the gateways](bug-unreachable-depot-blocks-gateways.md)
- [An OCPP charger without trust kept current that a meter had freed](bug-untrusted-charger-keeps-metered-current.md)
- [A scheduled cap read `enforced` by a clock that is not trusted](bug-untrusted-step-reads-enforced.md)
- [After the upgrade, a draining charger's earlier overdraw reaches neither the renamed depot nor a total](bug-upgrade-keeps-low-foreign-record.md)
- [After the upgrade, a removed depot whose description was displaced counts in no label cap or new total](bug-upgrade-omits-displaced-removed-depot.md)
- [After the upgrade, a total omits the base load of a depot that cd1c64c has removed](bug-upgrade-omits-removed-base-load.md)
- [The usage limit throttled or stopped vehicles that needed more](bug-usage-limit-strands-vehicle.md)
- [A takeover, a move or a step ended a vehicle's timers](bug-vehicle-timers-end-early.md)
- [A lower voltage passed for a loss of profiles, and two such chargers failed their depot](bug-voltage-edit-proves-lost-profiles.md)
- [`--wait` exits with 0 for a cap that is not secured in another time zone](bug-wait-ignores-other-time-zones.md)
- [`?wait=enforced` answers 200 for a cap that is blocked](bug-wait-uses-earlier-reports.md)
- [A leader whose clock was ahead deleted acknowledged rules](bug-wrong-clock-deletes-rules.md)
- [A leader with a wrong clock ended caps early](bug-wrong-clock-shifts-rules.md)
- [One YAML body blocks all tokens' queries on an api node](bug-yaml-alias-of-long-number.md)
- [Times at the end of 9999 make api handlers panic](bug-year-10000.md)
