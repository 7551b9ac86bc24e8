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

## Bugs

- [A backup drops the only copy of a `StopTransaction` that has an `idTag`](bug-backup-drops-billing.md)
- [A backup of format version 4 starts with `ampgrant-backup 3`](bug-backup-header-version.md)
- [`cluster backup` replaces a good backup with an HTML page](bug-backup-replaced-by-html.md)
- [One meter's brief excesses displace those of other rules](bug-brief-excesses-displace-others.md)
- [Three exceeded caps under a wrong clock of the store](bug-caps-under-wrong-clocks.md)
- [A charger's rule read `inactive` after its depot was renamed](bug-charger-rule-inactive-after-depot-rename.md)
- [A charger with a colon in its id cannot log in](bug-colon-in-charger-id.md)
- [Concurrent lists exhausted the leader's memory](bug-concurrent-lists-exhaust-memory.md)
- [The confirmation of a restore broke an enforced total](bug-confirm-exceeds-total.md)
- [A store with a corrupt identity never rejoined](bug-corrupt-identity.md)
- [A leader sent its corrupt snapshot without end](bug-corrupt-leader-snapshot.md)
- [An invalid line in `--csms-passwords` discards a change silently](bug-csms-password-reload.md)
- [Ditto marks in a sheet's notes drop rows](bug-csv-ditto-marks.md)
- [A range of phases with spaces is read as two phases](bug-csv-phase-range.md)
- [Data rows above a sheet's header are dropped](bug-csv-rows-above-header.md)
- [An owner without the store answered `enforced`](bug-cut-off-owner-answers-enforced.md)
- [`--daily 4-9pm` is saved as 04:00 to 21:00](bug-daily-range-with-one-suffix.md)
- [A daily total stopped vehicles for the base load of a depot whose window was closed](bug-daily-total-counts-closed-zone.md)
- [The Go client keeps using a dead HTTP/2 connection](bug-dead-http2-connection.md)
- [A repeat whose idempotency key was displaced overwrites a newer rule](bug-displaced-key.md)
- [The owner of a displaced rule lifts the safety cap that took its id](bug-displaced-owner-lifts-cap.md)
- [An enforced total is exceeded when a higher tier saves a rule under its id](bug-displaced-total-loses-budgets.md)
- [A distant member did not regain its vote](bug-distant-member-never-votes.md)
- [The time to a start in the year 2400 is negative](bug-distant-start-overflows.md)
- [A draining OCPP charger's loss of trust reached neither the renamed depot nor a total](bug-draining-charger-loses-trust-unseen.md)
- [A draining charger's overdraw reached neither the renamed depot nor a total](bug-draining-charger-overdraws-unseen.md)
- [A limited token's dry run lists other depots' chargers, and says that their total is lifted](bug-dry-run-of-displaced-rule.md)
- [`rule set` of the first release drops a cap in watts](bug-earlier-cli-drops-watts.md)
- [Edits understated what a cut-off charger's grant allows](bug-edit-undercounts-held-grant.md)
- [An empty `--depot` removes all other depots, and an empty `--prefix` prunes the tier](bug-empty-flag.md)
- [One invalid topology exhausts an api node's memory](bug-errors-repeat-long-ids.md)
- [`rule apply` refuses an export that has a rule of a removed charger](bug-export-with-removed-target.md)
- [A failed depot stayed stopped and answered `enforced`](bug-failed-depot-answers-enforced.md)
- [A failed `init node` leaves credentials that no command accepts](bug-failed-init-node.md)
- [A failed override could not be repeated](bug-failed-override-hides-log.md)
- [A stream stays open after a failed send](bug-failed-send-leaves-stream-open.md)
- [A fleet or label cap read `enforced` while a removed depot's chargers drew current](bug-fleet-cap-omits-removed-depot.md)
- [One depot's floors stopped vehicles in another](bug-floor-stops-other-depot.md)
- [Handshakes without a token delay a safety client's new connection](bug-handshakes-delay-new-connections.md)
- [The cluster read healthy while no write committed](bug-healthy-while-disks-stall.md)
- [`key revoke FILE` revokes only the first certificate](bug-key-revoke-several-certificates.md)
- [A label edit exceeded the limit of 16 totals, which then blocked all totals of the tier](bug-labels-exceed-total-limit.md)
- [Legal tokens made the directory too large to send](bug-large-token-directory.md)
- [A large complete update ends its own session](bug-large-update-fills-outbox.md)
- [The late copy of a refused write applies if it has no call time](bug-late-copy-without-call-time.md)
- [A leader that had lost its clients kept leading](bug-leader-without-clients.md)
- [One region's token used up the label rules of its tier](bug-limited-token-uses-up-quota.md)
- [A list flag drops all values after a line break](bug-line-break-in-flag.md)
- [A proxy's `Retry-After` makes the CLI wait for hours](bug-long-retry-after.md)
- [Five kinds of OCPP charger kept their trust after losing their profiles](bug-lost-profiles-unnoticed.md)
- [A lower `max_amps` freed the current of a charger that ignores limits](bug-lower-max-amps-frees-overdrawn-current.md)
- [A store that resumes from a snapshot of its memory can lose writes](bug-memory-snapshot-rollback.md)
- [A new token inherits the idempotency keys of a revoked one with its id](bug-new-token-inherits-keys.md)
- [A new total that does not bind pauses one vehicle to start another](bug-new-total-moves-minimums.md)
- [A total that was saved after a depot's removal omitted that depot](bug-new-total-omits-removed-depot.md)
- [`null` creates an unlimited token, and drops a schedule](bug-null-fields.md)
- [The availability of one EVSE prevented the resume at all others](bug-ocpp-availability-of-other-evse.md)
- [A backup held drivers' PINs and id tags](bug-ocpp-backup-driver-tokens.md)
- [In an outage, the gateway accepted a blocked id tag](bug-ocpp-blocked-tag-in-outage.md)
- [After a boot, the CSMS could clear the gateway's default profile](bug-ocpp-csms-clears-limit.md)
- [An error of the CSMS made a charger drop a billing message](bug-ocpp-csms-errors-lose-billing.md)
- [The CSMS could make a disabled connector operative](bug-ocpp-csms-lifts-stop.md)
- [Status did not show a CSMS that refuses a charger](bug-ocpp-csms-refusal.md)
- [The CSMS got a billing message twice after a reconnect](bug-ocpp-duplicate-billing.md)
- [The setup left foreign profiles that override the limit](bug-ocpp-foreign-profiles.md)
- [A disconnect made the gateway forget a missing guard](bug-ocpp-forgotten-guard.md)
- [A sample of the inlet passed for an overdraw](bug-ocpp-inlet-sample.md)
- [A status from an outage was lost in a reconnect](bug-ocpp-lost-status.md)
- [An overdraw that was reported on the neutral conductor was ignored](bug-ocpp-neutral-sample.md)
- [A station that reports by NotifyEvent kept its share when empty](bug-ocpp-notify-event.md)
- [The CSMS's Pending for a replayed boot was ignored](bug-ocpp-pending-boot.md)
- [Qualification passed a model that charges with an unset clock](bug-ocpp-qualify-unset-clock.md)
- [Qualification never tested 0 A](bug-ocpp-qualify-zero-limit.md)
- [A rejected notification blocked all billing messages](bug-ocpp-rejected-notification.md)
- [After a restore, a disabled connector stayed inoperative](bug-ocpp-restore-inoperative-connector.md)
- [A second boot cancelled the setup for good](bug-ocpp-second-boot.md)
- [After a reconnect, a vehicle at an EVSE's second connector lost its current](bug-ocpp-second-connector.md)
- [The setup deleted its own profiles on older libocpp](bug-ocpp-setup-deletes-guard.md)
- [Samples of different times passed for an overdraw](bug-ocpp-stale-sample.md)
- [In an outage, a charger that follows no limit could not be stopped](bug-ocpp-stop-in-outage.md)
- [One message without a reply blocked all later ones, unnoticed](bug-ocpp-unanswered-message.md)
- [A vehicle that was lowered for its low draw stayed there in an outage](bug-ocpp-usage-limit-in-outage.md)
- [A vehicle that paused by itself never got current again](bug-ocpp-vehicle-pause.md)
- [A paused session was resumed under another driver's id tag](bug-ocpp-wrong-driver.md)
- [`--sequence` reads a zero-padded counter as octal](bug-octal-flags.md)
- [Old stores took over a recovered cluster](bug-old-majority-takes-over.md)
- [Faults of the store that stay open](bug-open-store-faults.md)
- [Operators' batches get a safety batch refused](bug-operator-batches-refuse-safety-batch.md)
- [An override called an incomplete log complete](bug-override-claims-complete-log.md)
- [An override dated the loss after lost writes](bug-override-understates-loss.md)
- [`topology apply` exits with 3 after it has saved some parts](bug-partial-change-exit-code.md)
- [`init charger-password` on a full disk corrupts the file](bug-password-file-full-disk.md)
- [After one failed read, a removed password keeps working](bug-password-file-not-read-again.md)
- [After a proxy's 408, a saved write is reported as refused](bug-proxy-hides-saved-write.md)
- [Quarantined state filled a disk of the documented size](bug-quarantine-fills-disk.md)
- [One `reason` makes `rule export` fail, or is changed by it](bug-reason-breaks-export.md)
- [The delayed copy of a refused `PUT /v1/topology` undoes a later edit](bug-refused-topology-copy.md)
- [A node that missed a key's reinstatement stayed cut off](bug-reinstated-key-stays-refused.md)
- [A depot write of an earlier release gets 409 when it is repeated after the upgrade](bug-released-depot-write-repeat.md)
- [A removal was accepted beside a voter that stored nothing](bug-removal-costs-quorum.md)
- [Under a total, a removed depot counted at 230 V and in UTC](bug-removed-depot-loses-voltage-and-zone.md)
- [A rename discarded a reading above `max_base_load_amps`](bug-rename-drops-high-reading.md)
- [Renaming a depot erased its shortfalls](bug-rename-erases-shortfalls.md)
- [Renaming a circuit stopped its uncontrolled OCPP chargers for good](bug-rename-strands-uncontrolled-charger.md)
- [`rule set` drops all but the last value of a repeated flag](bug-repeated-flag.md)
- [The api ignores all but the first value of a query parameter](bug-repeated-query-parameter.md)
- [A repeated `init renew` names a key that was never in use](bug-repeated-renewal-names-wrong-key.md)
- [An OCPP limit in watts kept a former phase count](bug-rephase-keeps-old-watts.md)
- [A member's former machine kept the membership changing](bug-replaced-store-blocks-rejoin.md)
- [A charger's own claim excused its overdraw](bug-reported-limit-hides-overdraw.md)
- [After a restore, one offline charger delayed every cut by a lease](bug-restore-delays-cuts.md)
- [After a restore, a draining charger counted by its old config only](bug-restore-during-drain-overdraws.md)
- [After a restore, a cut-off charger does not count where its controller reports it](bug-restore-ignores-reported-slot.md)
- [A restore loses evidence that no admin wrote](bug-restore-loses-evidence.md)
- [Repeating a longer lease after a restore freed a live lease's current](bug-restore-ocpp-lease-overdraws.md)
- [Repeating a device's replacement after a restore overdrew the rating](bug-restore-replaced-device-overdraws.md)
- [A restore reused audit numbers](bug-restore-reuses-audit-numbers.md)
- [After a restore, an offline depot stops the vehicles of the other depots under a total](bug-restore-stops-depots-under-total.md)
- [A restore undoes a later revocation](bug-restore-undoes-revocation.md)
- [A controller at another's address leaves depots without routes](bug-reused-controller-address.md)
- [A revoked admin token removes a store member and downloads a backup](bug-revoked-admin-changes-members.md)
- [A revoked token writes with the rights of the new token that has its id](bug-revoked-token-after-rotation.md)
- [A cut-off api node accepts a revoked token for status queries](bug-revoked-token-on-cut-off-node.md)
- [A moved charger drained with its old `settle_seconds`](bug-moved-charger-keeps-short-settle-time.md)
- [An operator's rule blocked a safety cut by using its id](bug-rule-id-blocks-safety-write.md)
- [An operator's rules make a depot's status answer 429](bug-rules-block-depot-status.md)
- [A repeated restore ignores a report, or takes an old one for current](bug-second-restore-drops-report.md)
- [A second restore hid the loss of the first](bug-second-restore-hides-loss.md)
- [A repeated restore undoes a revocation, although the nodes kept running](bug-second-restore-undoes-revocation.md)
- [A re-elected leader committed fragments of its earlier term](bug-stale-fragments.md)
- [A stalled HTTP/2 client keeps its token's reads refused](bug-stalled-http2-client.md)
- [A stated `voltage` of 230 can be changed without a confirmation](bug-stated-default-voltage.md)
- [One charger's Status stopped its depot and crashed the controller](bug-status-after-reboot-stops-depot.md)
- [A takeover gave a meter's free current to a slow charger](bug-takeover-favors-slow-charger.md)
- [An operator's rule id still blocks `rule apply --tier safety`](bug-tier-flag-hides-rule-id.md)
- [The repeat of a saved `PUT /v1/topology` gets 409, or reports a removal that did not happen](bug-topology-repeat.md)
- [A large `PUT /v1/topology` can get 503 because its decoding is slow](bug-topology-timeout-includes-decoding.md)
- [A total stayed stuck beside inherited steps](bug-total-stuck-beside-inherited-steps.md)
- [An unchanged `PUT /v1/topology` returns the version of another client's edit](bug-unchanged-topology-version.md)
- [With the default trust, a vehicle got 0 A under a roomy cap](bug-uncontrolled-chargers-get-nothing.md)
- [Datagrams to an unreachable depot block the gateways](bug-unreachable-depot-blocks-gateways.md)
- [After the upgrade, a draining charger's earlier overdraw reaches neither the renamed depot nor a total](bug-upgrade-keeps-low-foreign-record.md)
- [After the upgrade, a removed depot whose description was displaced counts in no label cap or new total](bug-upgrade-omits-displaced-removed-depot.md)
- [After the upgrade, a total omits the base load of a depot that cd1c64c has removed](bug-upgrade-omits-removed-base-load.md)
- [The usage limit throttled or stopped vehicles that needed more](bug-usage-limit-strands-vehicle.md)
- [`--wait` exits with 0 for a cap that is not secured in another time zone](bug-wait-ignores-other-time-zones.md)
- [`?wait=enforced` answers 200 for a cap that is blocked](bug-wait-uses-earlier-reports.md)
- [A leader whose clock was ahead deleted acknowledged rules](bug-wrong-clock-deletes-rules.md)
- [One YAML body blocks all tokens' queries on an api node](bug-yaml-alias-of-long-number.md)
- [Times at the end of 9999 make api handlers panic](bug-year-10000.md)
