# Bugs

One file for each bug or group of bugs: the symptom, the cause, and the fixes that were tried. An entry describes the code as it was then,
and so does "open" in a title. [Known faults](../../docs/known-faults.md) lists what is open now.

| Area | Entries |
|---|---|
| [OCPP: billing and the CSMS](#ocpp-billing-and-the-csms) | 26 |
| [OCPP: stopping and resuming sessions](#ocpp-stopping-and-resuming-sessions) | 25 |
| [OCPP: samples and demand](#ocpp-samples-and-demand) | 21 |
| [OCPP: profiles, trust and connections](#ocpp-profiles-trust-and-connections) | 30 |
| [Backup and restore](#backup-and-restore) | 43 |
| [Store and failover](#store-and-failover) | 28 |
| [Topology edits and draining](#topology-edits-and-draining) | 30 |
| [Totals](#totals) | 20 |
| [Allocation, status and vehicle timers](#allocation-status-and-vehicle-timers) | 29 |
| [Clocks and scheduled caps](#clocks-and-scheduled-caps) | 18 |
| [Cap history and audit trail](#cap-history-and-audit-trail) | 22 |
| [Credentials](#credentials) | 25 |
| [API and clients](#api-and-clients) | 18 |
| [Overload and isolation](#overload-and-isolation) | 17 |
| [Command line and files](#command-line-and-files) | 19 |
| [Dashboard](#dashboard) | 9 |
| [Tests and open faults](#tests-and-open-faults) | 6 |
| [After v0.4.0](#after-v040) | 3 |
| [After v0.5.0](#after-v050) | 361 |

## OCPP: billing and the CSMS

- [The session of an abandoned connection went on using the CSMS](ocpp-abandoned-connection.md)
- [A gateway answered a billing message before the store had its copy](ocpp-billing-copy-not-stored.md)
- [In an outage, the gateway accepted a blocked id tag](ocpp-blocked-tag-in-outage.md)
- [An interval of 300.0 turned the CSMS's acceptance of a boot into Pending](ocpp-boot-interval.md)
- [The gateway's close in an outage left MicroOcpp unable to send](ocpp-close-at-authorize-timeout.md)
- [After a boot, the CSMS could clear the gateway's default profile](ocpp-csms-clears-limit.md)
- [An error of the CSMS made a charger drop a billing message](ocpp-csms-errors-lose-billing.md)
- [The CSMS could make a disabled connector operative](ocpp-csms-lifts-stop.md)
- [Status did not show a CSMS that refuses a charger](ocpp-csms-refusal.md)
- [The CSMS got a billing message twice after a reconnect](ocpp-duplicate-billing.md)
- [The CSMS's profile calls got false answers directly after a reconnect](ocpp-early-profile-call.md)
- [One message on which the CSMS failed held up all later bills for 24 hours](ocpp-failing-message-blocks-billing.md)
- [A large stop was lost in a reconnect, or lost its samples without a warning](ocpp-large-stop.md)
- [A large failed stop displaced the only copy of a sample from the store](ocpp-large-stop-displaces-copy.md)
- [The CSMS's Pending for a replayed boot was ignored](ocpp-pending-boot.md)
- [A CSMS with an idle timeout dropped every charger between two heartbeats](ocpp-pings-not-forwarded.md)
- [A reconnect delayed a failed sample by 15 minutes](ocpp-reconnect-delays-sample.md)
- [A rejected notification blocked all billing messages](ocpp-rejected-notification.md)
- [A repeated billing message reused its message id](ocpp-repeated-message-id.md)
- [Retiring a device dropped the billing messages that the store kept for the CSMS](ocpp-retire-loses-billing-copy.md)
- [A retired device reached the CSMS under its replacement's id](ocpp-retired-device-reaches-csms.md)
- [Open: a slow CSMS delays the stop of a 1.6 charger that follows no limit](ocpp-slow-csms-delays-stop.md)
- [The stop of a dropped start reached the CSMS with the id -1](ocpp-stop-of-dropped-start.md)
- [A triggered sample passed for proof of a dropped billing message](ocpp-triggered-sample.md)
- [One message without a reply blocked all later ones, unnoticed](ocpp-unanswered-message.md)
- [A copy in the other OCPP version blocked a charger's billing](ocpp-version-change-blocks-billing.md)

## OCPP: stopping and resuming sessions

- [The availability of one EVSE prevented the resume at all others](ocpp-availability-of-other-evse.md)
- [A delayed remote start charged the next vehicle for the previous driver](ocpp-delayed-remote-start.md)
- [A session was stopped under the id of the previous vehicle's start](ocpp-earlier-start-supplies-id.md)
- [In an outage of the CSMS, the report of an end blocks its own resume](ocpp-failed-end-blocks-resume.md)
- [The end at one plug ended the other's transaction](ocpp-late-end-at-second-plug.md)
- [An empty OCPP 1.6 charger kept a demand after a short session](ocpp-late-start-revives-demand.md)
- [A status from an outage was lost in a reconnect](ocpp-lost-status.md)
- [A 2.0.1 charger that obeys a stop in an outage is reset, and not resumed](ocpp-obeyed-stop-disables-evse.md)
- [A queued remote start reaches the next vehicle](ocpp-queued-resume-outlasts-vehicle.md)
- [A queued status counts as current, and the previous driver gets a transaction](ocpp-queued-status-without-timestamp.md)
- [A status from a charger's queue stopped its next vehicle](ocpp-queued-vacancy.md)
- [A repeated report of the end prevents the resume in an outage](ocpp-repeated-end-prevents-resume.md)
- [A slow reply hides a change of vehicles, and the previous driver is billed](ocpp-resume-behind-unanswered-end.md)
- [Many fast replies hide a change of vehicles](ocpp-resume-between-fast-replies.md)
- [The `Finishing` of the next driver passed for that of the previous one](ocpp-second-finishing.md)
- [A second pause in an outage prevented the resume of a transaction](ocpp-second-pause-prevents-resume.md)
- [Vehicles stayed at 0 A without a fault after a slow or failed CSMS](ocpp-silent-stranding.md)
- [Slow replies to another connector's samples prevent the resume](ocpp-slow-samples-prevent-resume.md)
- [Four wrong drivers and a stranded vehicle at the status barrier](ocpp-status-barrier.md)
- [In an outage, a charger that follows no limit could not be stopped](ocpp-stop-in-outage.md)
- [A briefly refused session stayed suspended](ocpp-stop-precedes-start-reply.md)
- [A transaction that began behind a failed message was not stopped](ocpp-unreported-restart.md)
- [A restart just after a 1.6 start lost its driver](ocpp-unstored-driver.md)
- [A session whose stop the store had missed was never resumed](ocpp-unstored-stop.md)
- [A paused session was resumed under another driver's id tag](ocpp-wrong-driver.md)

## OCPP: samples and demand

- [A clock-aligned mean passed for an overdraw](ocpp-aligned-mean.md)
- [A current without a phase hid an overdraw of a three-phase charger](ocpp-current-without-phase.md)
- [After a reconnect, a station kept the energy of a vehicle that had left](ocpp-departed-energy.md)
- [A vehicle that came and left in a brief disconnect counted as paused](ocpp-departed-vehicle-counts-as-paused.md)
- [In the default `limit_mode`, a station suspended both vehicles](ocpp-divided-limit.md)
- [On 2.0.1, a vehicle without a transaction had the wrong demand](ocpp-finished-vehicle-demand.md)
- [After a reconnect, an idle first EVSE stopped the vehicle at the second](ocpp-idle-first-evse.md)
- [A sample of an idle connector hid an overdraw for two minutes](ocpp-idle-sample.md)
- [A sample of the inlet passed for an overdraw](ocpp-inlet-sample.md)
- [`measured_amps` outlasted an OCPP session](ocpp-measurement-outlasts-session.md)
- [An overdraw that was reported on the neutral conductor was ignored](ocpp-neutral-sample.md)
- [A station that reports by NotifyEvent kept its share when empty](ocpp-notify-event.md)
- [Open: connectors with rotated phases pass for an overdraw](ocpp-rotated-phases.md)
- [After a reconnect, a vehicle at an EVSE's second connector lost its current](ocpp-second-connector.md)
- [Two vehicles shared a limit that sufficed for one](ocpp-shared-limit.md)
- [Samples of different times passed for an overdraw](ocpp-stale-sample.md)
- [A charger in watts got a false warning that it lacks the power](ocpp-start-sample-without-power.md)
- [The usage limit of a station's first vehicle kept its second at 0 A](ocpp-usage-limit-blocks-second-vehicle.md)
- [A vehicle that was lowered for its low draw stayed there in an outage](ocpp-usage-limit-in-outage.md)
- [A vehicle that paused by itself never got current again](ocpp-vehicle-pause.md)
- [A lower voltage made a settling DC charger pass for overdrawing](ocpp-voltage-edit-overdraw.md)

## OCPP: profiles, trust and connections

- [The step of an `acknowledged` charger withheld its current](acknowledged-step-withholds-current.md)
- [A cut, or a second transaction, passed for proof of lost profiles](cut-proves-lost-profiles.md)
- [Five kinds of OCPP charger kept their trust after losing their profiles](lost-profiles-unnoticed.md)
- [Messages with many distinct keys took a gigabyte of a gateway's memory](ocpp-distinct-keys-exhaust-memory.md)
- [A foreign default profile survived if its limit equalled the first grant](ocpp-equal-foreign-default.md)
- [The setup left foreign profiles that override the limit](ocpp-foreign-profiles.md)
- [A disconnect made the gateway forget a missing guard](ocpp-forgotten-guard.md)
- [An OCPP charger stayed at a frozen gateway for minutes](ocpp-frozen-gateway.md)
- [The clear of level 0 left a charger without trust unlimited on each connection](ocpp-guard-level-clear.md)
- [The setup of a model that rejects a held profile id repeated every second](ocpp-held-profile-id-loops-setup.md)
- [Leads on OCPP that needed no fix](ocpp-leads.md)
- [After an edit of limit_mode, a default profile of the CSMS overrode the lease](ocpp-limit-mode-keeps-default.md)
- [Bugs of OCPP and the gateways that remain open](ocpp-open.md)
- [`charger qualify` trusted a version that it had not tested](ocpp-qualify-one-version.md)
- [Qualification passed a model that charges with an unset clock](ocpp-qualify-unset-clock.md)
- [Qualification trusted four kinds of model that lift their limit](ocpp-qualify-untested-assumptions.md)
- [Qualification never tested 0 A](ocpp-qualify-zero-limit.md)
- [A second boot cancelled the setup for good](ocpp-second-boot.md)
- [Three schedules left an OCPP charger away from its target](ocpp-seeds-below-target.md)
- [A setup cleared its own lease as a foreign profile](ocpp-setup-clears-own-lease.md)
- [The setup deleted its own profiles on older libocpp](ocpp-setup-deletes-guard.md)
- [The setup lifted the limit of a running transaction](ocpp-setup-lifts-limit.md)
- [A clock in the year 1 got a profile from the year 0](ocpp-year-zero.md)
- [One paused uncontrolled charger stopped its uncontrolled neighbours](paused-uncontrolled-charger-stops-neighbours.md)
- [A restart of a controller and a gateway stopped uncontrolled OCPP chargers under a cap](restart-stops-uncontrolled-chargers.md)
- [A takeover with new connections stopped all OCPP vehicles that were settling](takeover-stops-settling-ocpp-vehicles.md)
- [A derated uncontrolled charger kept its depot `over_cap`](uncontrolled-charger-always-over-cap.md)
- [With the default trust, a vehicle got 0 A under a roomy cap](uncontrolled-chargers-get-nothing.md)
- [An OCPP charger without trust kept current that a meter had freed](untrusted-charger-keeps-metered-current.md)
- [A scheduled cap read `enforced` by a clock that is not trusted](untrusted-step-reads-enforced.md)

## Backup and restore

- [`cluster backup` uses the wrong directory, and does not sync it](backup-directory.md)
- [A backup drops the only copy of a `StopTransaction` that has an `idTag`](backup-drops-billing.md)
- [A backup of format version 4 starts with `ampgrant-backup 3`](backup-header-version.md)
- [`cluster backup` replaces a good backup with an HTML page](backup-replaced-by-html.md)
- [`cluster backup` replaces a symbolic link or a pipe](backup-replaces-link.md)
- [The confirmation of a restore broke an enforced total](confirm-exceeds-total.md)
- [A failed override could not be repeated](failed-override-hides-log.md)
- [A topology write that is held after a restore delays a safety batch](held-drain-delays-safety-batch.md)
- [A charger whose setup a restore had lost took an uncontrolled neighbour's current](lost-setup-shares-current.md)
- [A backup held drivers' PINs and id tags](ocpp-backup-driver-tokens.md)
- [After a restore, OCPP chargers waited a lease for each other](ocpp-chargers-await-each-other.md)
- [After a restore, a disabled connector stayed inoperative](ocpp-restore-inoperative-connector.md)
- [A restore makes the CSMS record a transaction twice](ocpp-restore-repeats-billing.md)
- [A restore that restarted every node stopped OCPP vehicles for a minute](ocpp-restore-stops-vehicles.md)
- [Old stores took over a recovered cluster](old-majority-takes-over.md)
- [An override called an incomplete log complete](override-claims-complete-log.md)
- [An override dated the loss after lost writes](override-understates-loss.md)
- [A repeated drain ended by a trust that a lost edit had withdrawn](repeated-drain-ends-on-lost-trust.md)
- [After a restore, one offline charger delayed every cut by a lease](restore-delays-cuts.md)
- [After a restore, a draining charger counted by its old config only](restore-during-drain-overdraws.md)
- [An unconfirmed restore erased the steps of a lost cap](restore-erases-secured-steps.md)
- [A restore forgot that a failed write had deleted the guard](restore-forgets-lost-guard.md)
- [A dead connection ended a restore's doubt about the profiles](dead-connection-ends-profile-doubt.md)
- [After a restore, a cut-off charger does not count where its controller reports it](restore-ignores-reported-slot.md)
- [A restore loses evidence that no admin wrote](restore-loses-evidence.md)
- [Repeating a longer lease after a restore freed a live lease's current](restore-ocpp-lease-overdraws.md)
- [A restore raised an OCPP charger's profile by an earlier description](restore-raises-profile-in-watts.md)
- [A restore raised a worst-case share](restore-raises-worst-case-share.md)
- [Repeating a device's replacement after a restore overdrew the rating](restore-replaced-device-overdraws.md)
- [A restore reused audit numbers](restore-reuses-audit-numbers.md)
- [After a restore, an offline depot stops the vehicles of the other depots under a total](restore-stops-depots-under-total.md)
- [A restore undoes a later revocation](restore-undoes-revocation.md)
- [An unconfirmed restore stops more vehicles than a restored total needs (open)](restored-total-stops-too-many.md)
- [After a restore, a retired device freed its replacement's current](retired-device-frees-lost-replacement.md)
- [An override called the log of an unconfirmed recovery complete](second-override-claims-complete-log.md)
- [A repeated restore ignores a report, or takes an old one for current](second-restore-drops-report.md)
- [A second restore hid the loss of the first](second-restore-hides-loss.md)
- [A second restore brought back chargers that had drained before its backup](second-restore-undoes-removal.md)
- [A second restore undoes the repeated revocation of a key](second-restore-undoes-repeated-revocation.md)
- [A repeated restore undoes a revocation, although the nodes kept running](second-restore-undoes-revocation.md)
- [Before a confirmation, an OCPP charger alternated between two limits](unconfirmed-ocpp-limit-alternates.md)
- [An unconfirmed restore admitted a session that a lost cap had refused](unconfirmed-restore-admits-session.md)
- [A charger's step was undone before a restore was confirmed](unconfirmed-step-is-undone.md)
- [The undo of a recovery called the archived log complete](undo-claims-complete-log.md)

## Store and failover

- [A cloned device replaced its standby session in a loop](cloned-device-standby-loop.md)
- [A store with a corrupt identity never rejoined](corrupt-identity.md)
- [A leader sent its corrupt snapshot without end](corrupt-leader-snapshot.md)
- [The cluster read healthy while a follower was cut off from its clients](cut-off-follower-reads-healthy.md)
- [The loss of a disk during another member's rejoin needs an override](disk-loss-during-rejoin.md)
- [A distant member did not regain its vote](distant-member-never-votes.md)
- [A diverged store serves until its checksum is compared](diverged-leader.md)
- [A store that still replays its log keeps the leadership](elected-store-still-replays.md)
- [After a stall, the election timeout took the whole second of P7](election-timeout-uses-whole-second.md)
- [A stream stays open after a failed send](failed-send-leaves-stream-open.md)
- [Four lasting faults raised no alert](faults-without-alert.md)
- [The cluster read healthy while no write committed](healthy-while-disks-stall.md)
- [A controller that returned from a partition took depots before it had gateways](isolated-controller-takes-depots.md)
- [A leader that had lost its clients kept leading](leader-without-clients.md)
- [A store member at another member's address read as reachable](member-alias-reads-reachable.md)
- [A store that resumes from a snapshot of its memory can lose writes](memory-snapshot-rollback.md)
- [A new store leader moved the rest of a controller's share at once](new-leader-drops-balancing.md)
- [A paced write failed after up to 12.5 s without a majority](paced-write-outlasts-lost-majority.md)
- [Quarantined state filled a disk of the documented size](quarantine-fills-disk.md)
- [A refused standby session was not replaced for 6 hours](refused-standby-session.md)
- [A removal was accepted beside a voter that stored nothing](removal-costs-quorum.md)
- [A member's former machine kept the membership changing](replaced-store-blocks-rejoin.md)
- [A retried removal of an unknown member reads as done](retried-removal-of-unknown-member.md)
- [A controller at another's address leaves depots without routes](reused-controller-address.md)
- [Cuts wait for seconds after all stores lose power](slow-restart-of-all-stores.md)
- [A re-elected leader committed fragments of its earlier term](stale-fragments.md)
- [A member that computed its checksum late counted no mismatch](uncounted-checksum-mismatch.md)
- [A store member could be added at an address that no node can dial](undialable-member-address.md)

## Topology edits and draining

- [An added OCPP charger was granted current that others held under a secured cap](added-ocpp-charger-exceeds-secured-cap.md)
- [A charger's rule read `inactive` after its depot was renamed](charger-rule-inactive-after-depot-rename.md)
- [An OCPP charger ended its drain with a stop that it contradicted](contradicted-stop-ends-drain.md)
- [A drain ended although the charger measured current](drain-ends-despite-measured-current.md)
- [A repeated retirement ended before the report of a loss of trust](drain-precedes-report.md)
- [A draining charger ignored a loss of trust and added phases](draining-charger-ignores-edit.md)
- [A draining OCPP charger's loss of trust reached neither the renamed depot nor a total](draining-charger-loses-trust-unseen.md)
- [A draining charger's overdraw reached neither the renamed depot nor a total](draining-charger-overdraws-unseen.md)
- [An edit made an owner forget a jump of the store's clock](edit-forgets-clock-jump.md)
- [A shorter `min_pause_seconds` did not release a paused vehicle](edit-keeps-long-timer.md)
- [An edit onto the wrong circuit or phase needs no confirmation (open)](edit-onto-wrong-circuit.md)
- [Edits understated what a cut-off charger's grant allows](edit-undercounts-held-grant.md)
- [A fleet or label cap read `enforced` while a removed depot's chargers drew current](fleet-cap-omits-removed-depot.md)
- [A lower `max_amps` freed the current of a charger that ignores limits](lower-max-amps-frees-overdrawn-current.md)
- [A moved charger drained with its old `settle_seconds`](moved-charger-keeps-short-settle-time.md)
- [An OCPP charger whose setup was interrupted left its depot while it still drew current](moved-ocpp-charger-exceeds-cap.md)
- [A charger that was removed and added again lost its pause](readded-charger-loses-timers.md)
- [Removing a depot took a draining charger off circuits on which it counted](removed-depot-forgets-displacement.md)
- [A depot that drained after a restore was no longer awaited](removed-depot-is-not-unreported.md)
- [Under a total, a removed depot counted at 230 V and in UTC](removed-depot-loses-voltage-and-zone.md)
- [A rename discarded a reading above `max_base_load_amps`](rename-drops-high-reading.md)
- [Renaming a circuit stops its vehicles for a round trip (open)](rename-stops-vehicles.md)
- [Renaming a circuit stopped its uncontrolled OCPP chargers for good](rename-strands-uncontrolled-charger.md)
- [An OCPP limit in watts kept a former phase count](rephase-keeps-old-watts.md)
- [A higher settle time beside a silent charger stopped a neighbour for a lease](settle-edit-stops-neighbour.md)
- [A stated `voltage` of 230 can be changed without a confirmation](stated-default-voltage.md)
- [After the upgrade, a draining charger's earlier overdraw reaches neither the renamed depot nor a total](upgrade-keeps-low-foreign-record.md)
- [After the upgrade, a removed depot whose description was displaced counts in no label cap or new total](upgrade-omits-displaced-removed-depot.md)
- [After the upgrade, a total omits the base load of a depot that cd1c64c has removed](upgrade-omits-removed-base-load.md)
- [A lower voltage passed for a loss of profiles, and two such chargers failed their depot](voltage-edit-proves-lost-profiles.md)

## Totals

- [A daily total stopped vehicles for the base load of a depot whose window was closed](daily-total-counts-closed-zone.md)
- [An enforced total is exceeded when a higher tier saves a rule under its id](displaced-total-loses-budgets.md)
- [A scheduled total over acknowledged chargers lost secured](division-withdraws-secured-total.md)
- [A dry run listed changes under an unrelated total](dry-run-lists-unrelated-total.md)
- [The dry run of a new total rounded differently from the write](dry-run-of-new-total-rounds-differently.md)
- [A total's first division added the loads of different phases](first-division-adds-phases.md)
- [A total's first division stopped vehicles beside a metered depot](first-division-ignores-readings.md)
- [A total's first division trusted any reported minimum](first-division-trusts-minimum.md)
- [One depot's floors stopped vehicles in another](floor-stops-other-depot.md)
- [A label edit exceeded the limit of 16 totals, which then blocked all totals of the tier](labels-exceed-total-limit.md)
- [A new total that does not bind pauses one vehicle to start another](new-total-moves-minimums.md)
- [A total that was saved after a depot's removal omitted that depot](new-total-omits-removed-depot.md)
- [A scheduled total stopped vehicles that it had room for](scheduled-total-divided-too-late.md)
- [A total read `enforced` just after a reading that exceeded it](total-enforced-after-high-reading.md)
- [A total read `enforced` until its owner's report of an excess was saved](total-enforced-until-report.md)
- [A total counted one draining charger in every later depot](total-multiplies-draining-charger.md)
- [A total omitted the high reading of a renamed depot](total-omits-renamed-high-reading.md)
- [A total's status goes by a read from before its owners' reports](total-status-lags-report.md)
- [A total stayed stuck beside inherited steps](total-stuck-beside-inherited-steps.md)
- [A total pauses vehicles that fit, if a depot's minimums differ (open)](total-wastes-mixed-minimums.md)

## Allocation, status and vehicle timers

- [A rise of the base load exceeds a rating until the cut (open)](base-load-rise-exceeds-rating.md)
- [An owner without the store answered `enforced`](cut-off-owner-answers-enforced.md)
- [A disconnect stopped the neighbours of a settling charger before a scheduled cap](disconnect-while-settling-stops-neighbours.md)
- [`explain` named an operator's rule instead of an equal safety rule](explain-hides-safety-rule.md)
- [A failed depot stayed stopped and answered `enforced`](failed-depot-answers-enforced.md)
- [A cut-off charger's panel kept a vehicle on another circuit paused](frozen-panel-freezes-depot.md)
- [Late samples of a settling vehicle passed for an overdraw](late-samples-pass-for-overdraw.md)
- [Limits outlasted a reading that a clock step or a reset had ended](limits-outlast-discarded-reading.md)
- [The cut of a lost increase raised a charger under a pending cap](lost-increase-rises-under-pending-cap.md)
- [A lost stop cancelled the minimum pause of a later expiry](lost-stop-cancels-min-pause.md)
- [One wrong sample stopped every vehicle on a circuit](one-wrong-sample-stops-depot.md)
- [An outage shortened the increase interval](outage-shortens-increase-interval.md)
- [A charger that has recovered counted as slow until its next grant](recovered-charger-stays-slow.md)
- [Repeated cuts hid the overdraw of a charger with a settle time](repeated-cuts-hide-overdraw.md)
- [A stuck charger without a meter counted at its lowered `max_amps`](reported-limit-above-derating.md)
- [A charger's own claim excused its overdraw](reported-limit-hides-overdraw.md)
- [A slow charger restarted within its minimum pause](slow-charger-restarts-within-min-pause.md)
- [One charger's Status stopped its depot and crashed the controller](status-after-reboot-stops-depot.md)
- [Status gave a silent charger's stored ceiling as its limit](status-gives-ceiling-as-limit.md)
- [A takeover just after an increase ended its interval](takeover-ends-increase-interval.md)
- [A takeover gave a meter's free current to a slow charger](takeover-favors-slow-charger.md)
- [A stop that no owner had stored or seen started no minimum pause](takeover-loses-unstored-pause.md)
- [A takeover started a minimum pause for a vehicle that was only waiting](takeover-pauses-waiting-vehicle.md)
- [A takeover just after a cut withdrew `enforced`](takeover-withdraws-enforced.md)
- [A charger that answered no fence overdrew unnoticed](unfenced-charger-overdraws-unseen.md)
- [A cap read `enforced` while a draw above `max_amps` awaited its proof](unproven-draw-reads-enforced.md)
- [The usage limit throttled or stopped vehicles that needed more](usage-limit-strands-vehicle.md)
- [A takeover, a move or a step ended a vehicle's timers](vehicle-timers-end-early.md)
- [`?wait=enforced` answers 200 for a cap that is blocked](wait-uses-earlier-reports.md)

## Clocks and scheduled caps

- [A ramp of caps overflowed the step ceilings of a record](cap-ramp-overflows-step-ceilings.md)
- [Three exceeded caps under a wrong clock of the store](caps-under-wrong-clocks.md)
- [A corrected clock of an OCPP charger stopped its vehicle ahead of a scheduled cap](corrected-clock-stops-a-vehicle.md)
- [Deleting a cap just before its start ended the minimum pause](deleted-cap-ends-min-pause.md)
- [A cap that moved to an earlier start stranded OCPP vehicles at their early step](earlier-cap-strands-early-step.md)
- [An OCPP charger's early step blocked a cap that it fitted](early-step-blocks-new-cap.md)
- [A vehicle's timers ignored a step that the charger took early](early-step-ignores-timers.md)
- [A jump of the store's clock during a takeover broke a scheduled total](jump-during-takeover.md)
- [A long settle time dropped a charger to its fallback before each scheduled cap](long-settle-steps-to-fallback.md)
- [The steps of a lost grant stopped an OCPP vehicle](lost-grant-steps-count-as-taken.md)
- [An owner missed a step back of just over a minute](owner-misses-clock-rewind.md)
- [After an edit, an OCPP charger stepped too early and was restarted within its pause](postponed-step-ends-min-pause.md)
- [A stalled owner and a step back of the store's clock prolonged a reading](stall-and-step-back-prolong-reading.md)
- [Status missed a step that a charger takes early](status-misses-early-step.md)
- [A takeover withdrew `enforced` beside a step that the cap did not need](takeover-withdraws-enforced-beside-a-step.md)
- [A stall, or a jump that was counted twice, withdrew `secured`](takeover-withdraws-secured.md)
- [A leader whose clock was ahead deleted acknowledged rules](wrong-clock-deletes-rules.md)
- [A leader with a wrong clock ended caps early](wrong-clock-shifts-rules.md)

## Cap history and audit trail

- [A limited token's audit trail changed when a charger moved](audit-follows-present-topology.md)
- [One meter's brief excesses displace those of other rules](brief-excesses-displace-others.md)
- [A depot's removal gave its total a `no_owner` gap](depot-removal-makes-no-owner-gap.md)
- [A takeover turned a lasting excess into counted brief ones](gap-splits-excess-into-brief-ones.md)
- [The cap history confused two versions that were saved within a second](history-confuses-quick-versions.md)
- [A total's history missed the second of two equal rises](history-drops-equal-rise.md)
- [After a takeover, a certain excess was recorded as a gap](history-gap-hides-certain-excess.md)
- [While commits stalled, the history read `enforced` for an exceeded cap](history-hides-stalled-commits.md)
- [After a stall of the stores, the history shows an excess that did not happen](history-invents-excess-after-store-stall.md)
- [The history understated a charger that an edit had put under a rule](history-misses-joined-charger.md)
- [The history missed the start of a fleet rule that arrived with an edit](history-misses-start-before-edit.md)
- [The history omitted an excess between a cap's start and the next reading](history-omits-maximum-before-a-reading.md)
- [The history ignored that a rule's circuit or charger had gone](history-outlasts-scope.md)
- [The cap history stated two uncertain loads as excesses](history-states-uncertain-loads.md)
- [After a slow commit, the history read `enforced` for a new cap that was exceeded](history-trusts-report-before-commit.md)
- [A change of the store's leader recorded an excess of a cap that held](new-session-records-false-excess.md)
- [`shortfalls` omitted a vehicle that must be plugged in again](ocpp-stranded-shortfall.md)
- [Renaming a depot erased its shortfalls](rename-erases-shortfalls.md)
- [`shortfalls` omitted a stopped vehicle and listed a satisfied one](shortfalls-misjudge-vehicles.md)
- [A total recorded a false excess when one of two meters stopped](stopped-meter-records-false-total-excess.md)
- [A total's history was judged, named and shown by single depots](total-history-per-depot.md)
- [A total's history took the gaps of depots outside its scope](total-history-takes-outside-gap.md)

## Credentials

- [OCPP chargers refuse an added gateway](added-gateway-lacks-hosts.md)
- [A charger with a colon in its id cannot log in](colon-in-charger-id.md)
- [An api node with a gateway's credentials was ready](credentials-of-another-role.md)
- [An expired certificate for the CSMS made every gateway unready](csms-certificate-fails-readiness.md)
- [An invalid line in `--csms-passwords` discards a change silently](csms-password-reload.md)
- [A failed `init node` leaves credentials that no command accepts](failed-init-node.md)
- [A handshake during a renewal kept the node's old key](handshake-keeps-old-key.md)
- [`key revoke FILE` revokes only the first certificate](key-revoke-several-certificates.md)
- [Legal tokens made the directory too large to send](large-token-directory.md)
- [A new token gets 401 directly after an outage of the store](new-token-refused-after-outage.md)
- [A new token got 401 while unknown tokens flooded the node](new-token-refused-in-flood.md)
- [`init charger-password` on a full disk corrupts the file](password-file-full-disk.md)
- [After one failed read, a removed password keeps working](password-file-not-read-again.md)
- [After a power loss, the stores enforced the revoked keys of their snapshots](power-loss-revives-revocation.md)
- [A node that missed a key's reinstatement stayed cut off](reinstated-key-stays-refused.md)
- [A reload installed partly copied credentials](reload-installs-partial-files.md)
- [Renewing one gateway disabled every charger's second path for 6 hours](renewal-disables-second-path.md)
- [A repeated `init renew` names a key that was never in use](repeated-renewal-names-wrong-key.md)
- [A revoked admin token removes a store member and downloads a backup](revoked-admin-changes-members.md)
- [Revoking a gateway's key does not end the use of its credentials (open)](revoked-gateway-stays-trusted.md)
- [A revoked store did not always say why it was not ready](revoked-store-names-no-cause.md)
- [A revoked token writes with the rights of the new token that has its id](revoked-token-after-rotation.md)
- [A cut-off api node accepts a revoked token for status queries](revoked-token-on-cut-off-node.md)
- [A rotation replaced short certificates by ones for 10 years](rotation-extends-validity.md)
- [The check before the end of a CA rotation missed chargers with passwords](rotation-misses-password-chargers.md)

## API and clients

- [The search for a charger failed without a store majority](charger-search-needs-store.md)
- [The Go client keeps using a dead HTTP/2 connection](dead-http2-connection.md)
- [A repeat whose idempotency key was displaced overwrites a newer rule](displaced-key.md)
- [The owner of a displaced rule lifts the safety cap that took its id](displaced-owner-lifts-cap.md)
- [Dry runs omitted vehicles that the write stops or resumes](dry-run-misses-stops.md)
- [A limited token's dry run lists other depots' chargers, and says that their total is lifted](dry-run-of-displaced-rule.md)
- [A header of 24,000 bytes is accepted](header-exceeds-limit.md)
- [The late copy of a refused write applies if it has no call time](late-copy-without-call-time.md)
- [A new token inherits the idempotency keys of a revoked one with its id](new-token-inherits-keys.md)
- [`null` creates an unlimited token, and drops a schedule](null-fields.md)
- [After a proxy's 408, a saved write is reported as refused](proxy-hides-saved-write.md)
- [A proxy's JSON passed for a saved write](proxy-json-passes-for-write.md)
- [The delayed copy of a refused `PUT /v1/topology` undoes a later edit](refused-topology-copy.md)
- [A depot write of an earlier release gets 409 when it is repeated after the upgrade](released-depot-write-repeat.md)
- [The api ignores all but the first value of a query parameter](repeated-query-parameter.md)
- [The repeat of a saved `PUT /v1/topology` gets 409, or reports a removal that did not happen](topology-repeat.md)
- [An unchanged `PUT /v1/topology` returns the version of another client's edit](unchanged-topology-version.md)
- [Times at the end of 9999 make api handlers panic](year-10000.md)

## Overload and isolation

- [The densest accepted requests take gigabytes of an api node](api-memory-of-dense-bodies.md)
- [A large fleet's claims outlasted a gateway's stream timeout](claims-exceed-stream-timeout.md)
- [Concurrent lists exhausted the leader's memory](concurrent-lists-exhaust-memory.md)
- [Accepted load delayed safety cuts and expired leases](controller-overload.md)
- [One invalid topology exhausts an api node's memory](errors-repeat-long-ids.md)
- [Handshakes without a token delay a safety client's new connection](handshakes-delay-new-connections.md)
- [A large complete update ends its own session](large-update-fills-outbox.md)
- [One region's token used up the label rules of its tier](limited-token-uses-up-quota.md)
- [Operators' batches get a safety batch refused](operator-batches-refuse-safety-batch.md)
- [A lag that operators cause gets utility writes refused](operator-lag-refuses-utility-write.md)
- [An operator's rule blocked a safety cut by using its id](rule-id-blocks-safety-write.md)
- [An operator's rules make a depot's status answer 429](rules-block-depot-status.md)
- [Hundreds of thousands of rules that start at once delay safety cuts](rules-start-at-once.md)
- [A stalled HTTP/2 client keeps its token's reads refused](stalled-http2-client.md)
- [A large `PUT /v1/topology` can get 503 because its decoding is slow](topology-timeout-includes-decoding.md)
- [Datagrams to an unreachable depot block the gateways](unreachable-depot-blocks-gateways.md)
- [One YAML body blocks all tokens' queries on an api node](yaml-alias-of-long-number.md)

## Command line and files

- [A controller starts with the unit's empty `HOST_ADDRESS`](controller-advertises-no-host.md)
- [Ditto marks in a sheet drop rows and shift columns](csv-ditto-marks.md)
- [A range of phases with spaces is read as two phases](csv-phase-range.md)
- [Data rows above a sheet's header are dropped](csv-rows-above-header.md)
- [`--daily 4-9pm` is saved as 04:00 to 21:00](daily-range-with-one-suffix.md)
- [The time to a start in the year 2400 is negative](distant-start-overflows.md)
- [`rule set` of the first release drops a cap in watts](earlier-cli-drops-watts.md)
- [An empty `--depot` removes all other depots, and an empty `--prefix` prunes the tier](empty-flag.md)
- [`rule apply` refuses an export that has a rule of a removed charger](export-with-removed-target.md)
- [A first `dev` run that was killed early left a directory that no run accepts](killed-first-dev-run.md)
- [A list flag drops all values after a line break](line-break-in-flag.md)
- [A proxy's `Retry-After` makes the CLI wait for hours](long-retry-after.md)
- [`--sequence` reads a zero-padded counter as octal](octal-flags.md)
- [`topology apply` exits with 3 after it has saved some parts](partial-change-exit-code.md)
- [One `reason` makes `rule export` fail, or is changed by it](reason-breaks-export.md)
- [`rule set` drops all but the last value of a repeated flag](repeated-flag.md)
- [An operator's rule id still blocks `rule apply --tier safety`](tier-flag-hides-rule-id.md)
- [`topology apply` saved most of a change that exceeds the fleet's limits](topology-parts-exceed-fleet-limit.md)
- [`--wait` exits with 0 for a cap that is not secured in another time zone](wait-ignores-other-time-zones.md)

## Dashboard

- [Controllers read "running" while all stores were down](dashboard-controllers-green.md)
- [The dashboard drops a list of all weekdays](dashboard-drops-all-weekdays.md)
- [Editing a rule in the dashboard changed its reason](dashboard-edit-changes-reason.md)
- [The review of a later cap claimed its effect at that time](dashboard-later-uses-present-rules.md)
- [The dashboard said that a refused Stop may still take effect](dashboard-refused-retry.md)
- [Without a preview, the dashboard did not say that an edit lifts a cap](dashboard-review-omits-lift.md)
- [Pages of shortfalls skipped rows, and ended silently](dashboard-shortfall-pages.md)
- [The dashboard kept messages that no longer held](dashboard-stale-messages.md)
- ["Waiting will help" ignored phases](dashboard-waiting-ignores-phases.md)

## Tests and open faults

- [The verifier took the excess of uncontrolled chargers for an invented one](chaos-uncontrolled-excess.md)
- [Faults of the controller that stay open](open-controller-faults.md)
- [Failures of random schedules that stay open](open-simulation-seeds.md)
- [Faults of the store that stay open](open-store-faults.md)
- [Tests bound ports that they had not reserved](tests-bind-unreserved-ports.md)
- [The README's test command failed on two cores](tests-fail-on-two-cores.md)

## After v0.4.0

- [Chargers without trust rose into the overload of `max_overload_seconds`](lease-overload-without-trust.md)
- [A successor reported a cap as enforced by a reading that had ended](successor-trusts-stale-reading.md)
- [A paused OCPP charger lost its trust, and so counted above a cap](zero-samples-withdraw-trust.md)

## After v0.5.0

- [A boot that the gateway had given up blocked the charger's outbox](abandoned-boot-blocks-outbox.md)
- [A bulk write differed from the single one that it repeats](api-bulk-differs-from-single-write.md)
- [After an incomplete restore, sign-on failed with a wrong reason](api-sign-on-hides-disabled-group.md)
- [A sign-on could undo a revocation](api-sign-on-outlasts-revocation.md)
- [A dead connection to the identity provider could fail every sign-on](api-sign-on-reuses-dead-connection.md)
- [A status token read readiness](api-status-token-reads-readiness.md)
- [A vehicle that arrived seconds before a scheduled cap started, and then stopped at its start](arrival-starts-just-before-its-stop.md)
- [The energy report counted a reading's rounded amperes](base-load-watts-from-rounded-amperes.md)
- [A CSMS that repeats its error for a known message id never got the message](billing-cached-error-blocks-outbox.md)
- [A billing message reached the CSMS twice under different ids](billing-copy-changes-message-id.md)
- [The outbox knew nothing of copies that were relayed directly](billing-direct-copies.md)
- [Billing facts existed only in the memory of one connection](billing-in-connection-memory.md)
- [The bridge never read a slow Modbus meter, and warned of every refusal](bridge-slow-meter-and-repeated-warnings.md)
- [`BulkWriter` sent a write again after its call had ended](bulk-writer-repeats-ended-call.md)
- [The CLI showed a silent charger's connector as charging](cli-silent-charger-looks-live.md)
- [The request timeout ended healthy event streams and long exports](client-timeout-ends-streams.md)
- [An abandoned reading was saved after an outage](clients-abandoned-reading-arrives-late.md)
- [A float32 error code with a fraction was reported](clients-bridge-float32-error-code.md)
- [A broker's keepalive let the bridge report old messages](clients-bridge-imposed-keepalive.md)
- [An integer error code was reported over MQTT](clients-bridge-mqtt-integer-error-code.md)
- [Other messages on a topic discarded readings](clients-bridge-other-message-drops-reading.md)
- [A paused bridge reported old messages](clients-bridge-pause-reports-old-reading.md)
- [A backlog had `rule.enforced` after that rule's deletion](clients-events-backlog-reorders-rule.md)
- [A moved charger's last event was `vehicle.unplugged`](clients-events-moved-charger-ends-unplugged.md)
- [An expired rule had no event](clients-events-omit-expired-rule.md)
- [A departure at risk kept naming its former vehicle](clients-events-reassigned-departure-hides-risk.md)
- [A removed depot's vehicles stayed plugged and at risk](clients-events-removed-depot-stays-plugged.md)
- [A resumed stream used a depot's present labels](clients-events-replay-uses-present-labels.md)
- [A stream with `tier` missed a rule of that tier](clients-events-tier-filter-misses-rule.md)
- [One offline depot made the fleet's list of chargers fail](clients-offline-depot-fails-charger-list.md)
- [An OpenADR report selected its depots by their present labels](clients-openadr-report-uses-present-labels.md)
- [A limited readiness list omitted `unknown` vehicles](clients-readiness-limit-drops-unknown.md)
- [An event that a filtered webhook got twice had two cursors](clients-repeated-webhook-has-another-cursor.md)
- [A takeover announced a charging vehicle as not plugged in](clients-takeover-repeats-at-risk-event.md)
- [A closed site's unreachable chargers filled a total for ever](closed-site-fills-total.md)
- [A site's restart stopped the vehicles of other depots](closure-stops-other-depots.md)
- [A cap cut a charger below its target while its acknowledgement of an increase was in transit](cut-below-target-during-acknowledgement.md)
- [A controller that was cut off for 5 s left a `gap` in each of its depots](cut-off-controller-leaves-false-gaps.md)
- [A daily rule for the fleet or a label ended by an outdated UTC offset](daily-rule-ends-by-outdated-offset.md)
- [Sign out showed success although the token stayed valid](dashboard-failed-sign-out-keeps-token.md)
- [The dashboard showed old states as live, and three untrue texts](dashboard-shows-old-state-as-live.md)
- [A takeover paused an OCPP vehicle for the last Status of a dead connection](dead-connection-starts-pause.md)
- [A default profile of 0 A outlasted a setup that a restore had lost](default-profile-outlasts-lost-setup.md)
- [A plan gave one vehicle its whole fallback while another with a fallback was paused](deferred-vehicle-takes-a-minimum.md)
- [A delayed sample from before a cut made an OCPP charger count as overdrawing](delayed-ocpp-sample-passes-for-overdraw.md)
- [A delayed Status from during an increase passed for an overdraw](delayed-status-of-increase-overdraws.md)
- [An OCPP 2.0.1 charger without a vehicle held current for minutes](departure-at-zero-awaits-resume.md)
- [A vehicle that left just after a resume got two sessions](departure-just-after-resume-splits-session.md)
- [The example configuration of Prometheus had three of six gateways](deploy-prometheus-omits-gateways.md)
- [A depot's rename let a meter's fields rise without a confirmation](depot-rename-skips-meter-confirmation.md)
- [An early remote stop reached the charger under the CSMS's transaction id](early-call-keeps-csms-id.md)
- [An edit soon after a takeover stopped a vehicle](edit-forgets-sum-bounds.md)
- [The end of a presumed sum stopped a vehicle beside a slow charger](end-of-presumed-sum-stops-vehicle.md)
- [A session was dated late if the first Status of its boot waited for a paused owner](energy-first-status-in-pause-misdates-session.md)
- [A paused owner dated a session late](energy-paused-owner-misdates-session.md)
- [`rule.enforced` could follow the deletion or replacement of its rule](enforcement-event-follows-its-rules-change.md)
- [Equal notifications of one second reached the CSMS as one](equal-notifications-merged.md)
- [After the store's clock had been ahead, the event stream left an active cap deleted](events-clock-correction-leaves-active-rule-deleted.md)
- [A gap repeated the previous event's cursor](events-gap-repeats-cursor.md)
- [An operator could displace the events of safety rules](events-of-one-tier-displace-another.md)
- [The repeat of an evicted write was applied twice if the client's clock was ahead](evicted-key-with-fast-clock.md)
- [A later end of a total granted a site's current twice](extended-total-raises-budget.md)
- [In a long outage, failed samples made the gateway disconnect a charger in a loop](failed-notifications-lock-out-charger.md)
- [A stop under a deep cap read `ready`, and a charger without power read `on_track`](false-ends-of-charging.md)
- [A faulty WebSocket handshake rejected an offline charger's billing messages](faulty-upgrade-rejects-billing.md)
- [A sample that was too high overrode a lower final reading](final-reading-below-a-sample.md)
- [`cluster finalize` succeeded right after a store was killed](finalize-after-a-kill.md)
- [The first grant after a restore dropped the worst-case share](first-grant-after-restore-drops-share.md)
- [A charged and parked van read `short` after an edit or a takeover](fleet-charged-van-reads-overdue.md)
- [A van that moved to another charger needed its whole energy again](fleet-charger-swap-forgets-energy.md)
- [A van at a cut-off charger read `on_track` at 0 A](fleet-cut-off-ocpp-reads-on-track.md)
- [A deferred van read `stopped` if its firmware reported the pause as `SuspendedEV`](fleet-deferred-van-reads-stopped.md)
- [An expected van was planned on a charger that a cap had stopped](fleet-expected-van-gets-stopped-charger.md)
- [Six vans on two chargers were all `on_track`](fleet-expected-vehicles-share-charger.md)
- [A brief false 100% kept an urgent van at 0 A and `ready`](fleet-false-full-sample-outlasts-correction.md)
- [An expected van read `on_track` at a faulted charger](fleet-faulted-charger-reads-on-track.md)
- [A late sample made a van `ready` that had stopped at a deep cut](fleet-late-sample-makes-stopped-van-ready.md)
- [An objective made a van with enough time read `short`](fleet-objective-invents-shortfall.md)
- [A van that was never plugged in read `ready`](fleet-other-session-reads-ready.md)
- [The plan overrated chargers that are limited in watts](fleet-plan-overrates-watt-chargers.md)
- [An unchanged roster gave the second shift the energy of the first](fleet-reapplied-roster-credits-next-shift.md)
- [Under the default departure, a replugged van lost its energy](fleet-replug-under-default-forgets-energy.md)
- [A session that ended before the arrival made a van `ready`](fleet-session-before-arrival-reads-ready.md)
- [Under the default, a van read `ready` with the energy of another that had the same tag](fleet-shared-tag-under-default-reads-ready.md)
- [A van that was measured at 16 A was forecast at 17 A](fleet-slow-van-forecast-rounds-up.md)
- [A power from before a raise made a van `short`](fleet-stale-power-invents-shortfall.md)
- [Two vans at one station read `on_track` at half of the power that they needed](fleet-station-forecast-ignores-samples.md)
- [One early stop made another van `on_track`](fleet-stopped-van-hides-neighbours-shortfall.md)
- [A van that its charger suspended read `on_track`](fleet-suspended-charger-reads-on-track.md)
- [After a takeover, `cost` planned a single-phase van on three phases](fleet-takeover-forgets-single-phase.md)
- [After a takeover, a van at a cut-off charger read `on_track`](fleet-takeover-makes-cut-off-van-on-track.md)
- [A takeover gave a finished session to another vehicle](fleet-takeover-rewrites-session-vehicle.md)
- [A van that was unplugged just above its target read `short`](fleet-target-reached-reads-short.md)
- [A van read `on_track` behind a vehicle of unknown need](fleet-unlisted-vehicle-breaks-on-track.md)
- [`unpriced_wh` was empty for energy without any price](fleet-unpriced-energy-omitted.md)
- [At an `uncontrolled` charger, a cap that was about to end counted for the whole night](fleet-untrusted-charger-keeps-ended-cap.md)
- [A departure beyond 48 hours ignored the caps](fleet-weekend-departure-ignores-caps.md)
- [An abandoned connection reopened a session](gateway-abandoned-connection-reopens-session.md)
- [After an outage of the CSMS, an `Authorize` waited for its charger's backoff](gateway-authorize-waits-for-redial-backoff.md)
- [A gateway that reached no store kept a deleted password](gateway-cut-off-gateway-keeps-deleted-password.md)
- [A hung password file stopped a whole gateway](gateway-hung-password-file-stalls-cuts.md)
- [A charger's own large stops delay its safety cuts](gateway-large-queued-stops-delay-cut.md)
- [A removed charger's session stayed running](gateway-removed-charger-session-stays-running.md)
- [Chargers trust a revoked gateway key until they can learn of it](gateway-revoked-key-stays-trusted.md)
- [A gateway's failure just after another's repair delayed cuts by seconds](gateway-second-failure-after-repair.md)
- [A gateway without the stored passwords called a correct one wrong](gateway-unloaded-passwords-answer-401.md)
- [At a grid meter, a taper lowered a base load that was above its maximum](grid-meter-taper-above-maximum.md)
- [The cap history read `enforced` for a change that its owner lacked](history-covers-unapplied-change.md)
- [An idle charger reserved a fallback that it could not get](idle-charger-reserves-unusable-fallback.md)
- [An idle site held all of a scheduled total](idle-offline-site-takes-scheduled-total.md)
- [The gap of a depot that joined a total started with an earlier edit](join-extends-gap-of-total.md)
- [A budget kept the wrong vehicle at its minimum without end](kept-amps-never-end.md)
- [A late confirmation delayed the end of every rule in an outage](late-confirmation-delays-offline-ends.md)
- [Late energy got the price of an earlier tariff, or the windows of a later time zone](late-energy-has-another-tariff-or-zone.md)
- [A former owner's late events were replaced by a `gap`](late-events-become-a-gap.md)
- [A sample from before an increase held a vehicle at 9 A instead of 32](late-sample-lowers-vehicle.md)
- [A longer settle time missed the cuts that were made while its edit was on its way](late-settle-time-edit.md)
- [A step that a clock jump had made late stopped a vehicle](late-step-counts-as-taken.md)
- [Over HTTP/1.0, an aborted export passed for complete](leads-aborted-csv-passes-for-complete.md)
- [A restore skipped a corrupt record database silently](leads-restore-skips-corrupt-records-silently.md)
- [One flipped bit in a segment's header blocked the restore and the archiver](leads-segment-header-bit-blocks-restore.md)
- [An owner's restart in an outage forgot that a planned charger had connected](leads-site-restart-forgets-planned-charger.md)
- [An OCPP session lost energy if its final register was not last in the list](leads-unordered-samples-lose-energy.md)
- [A lease was renewed past the start of a scheduled cap that waited behind a large update](lease-renewed-past-waiting-scheduled-cap.md)
- [A catch-up on a slow link never ended](limits-catch-up-congests-link-and-deposes-leader.md)
- [An edit of a depot with very many rules delayed all cuts of its controller](limits-edit-of-many-rules-blocks-controller.md)
- [An edit or a batch of scheduled caps ended a depot's readings on a slow link](limits-edit-on-slow-uplink-ends-readings.md)
- [A follower fell behind unnoticed, so the leader's death stopped all writes](limits-lagging-follower-turns-leader-loss-into-outage.md)
- [With slow disks, a batch delayed the safety writes of all depots](limits-link-gate-ignores-held-fragments.md)
- [An operator's batch delayed the safety cuts of its depot](limits-operator-batch-delays-cut-of-its-depot.md)
- [The record log took half of the link on which the control state caught up](limits-returning-follower-expires-leases.md)
- [SIGTERM during a site's registration left its depot without an owner](limits-site-sigterm-during-registration.md)
- [A site node that got SIGTERM could leave its depot without an owner](limits-site-sigterm-leaves-delegation-open.md)
- [A follower without CPU delayed the election](limits-starved-follower-delays-failover.md)
- [A listed share stopped a silent charger after a restore](listed-share-stops-silent-charger.md)
- [One large batch bypassed the bound on a follower's lag](load-batch-before-failover-stops-writes.md)
- [The log of a follower that was behind filled its link's queue](load-batch-delays-cuts-in-slow-zone.md)
- [A cut from an earlier term waited for the controllers' grace period](load-cut-before-leader-change-waits-for-grace.md)
- [Unpaced entries and history filled the queues between zones](load-history-delays-cuts-from-other-zone.md)
- [One token's single writes crowded out the others of its tier](load-one-token-crowds-out-its-tier.md)
- [Operators' batches got a utility's writes refused](load-operator-batches-refuse-utility.md)
- [The start of very many rules delayed the safety cuts of their depot](load-start-in-one-depot.md)
- [Lost packets between zones expired a healthy controller](lost-packets-expire-healthy-controller.md)
- [A blocked driver charged on if the one remote stop was lost](lost-remote-stop-not-repeated.md)
- [A low disk blocked the compaction of the history](low-disk-blocks-compaction.md)
- [A lower offline limit waited for a restore's confirmation](lower-offline-limit-waits-for-confirmation.md)
- [A site's lowered rating freed current that it still held](lowered-rating-frees-held-budget.md)
- [A lowered total stayed exceeded beside an offline site](lowered-total-ignores-offline-site.md)
- [A billing call that could not be parsed was answered and dropped](malformed-billing-call-dropped.md)
- [Merged labels hid parts of the history without a gap](merged-labels-hide-history.md)
- [A vehicle stopped whenever its depot exported power](meter-export-stops-vehicle.md)
- [Status showed 0 A for an OCPP charger whose limit was unknown](new-ocpp-connection-reads-zero.md)
- [A new total gave out spare current that a slow charger still held](new-total-gives-held-spare-current.md)
- [Faults of billing and of OCPP limits that cannot be fixed](ocpp-billing-and-guard-limits.md)
- [A clock that jumped ahead stopped its vehicle until the next periodic reading](ocpp-clock-jump-ends-lease.md)
- [A start with the depot's tag after a reconnect joins the previous session](ocpp-depot-tag-after-reconnect-continues-session.md)
- [An offline start with the depot's tag joined the previous driver's session](ocpp-depot-tag-continues-departed-session.md)
- [A depot with a faulted connector read `ok`](ocpp-faulted-connector-reads-ok.md)
- [Sessions were moved by an hour after a charger's clock had been corrected offline](ocpp-inherited-zone-misdates-session.md)
- [An inlet's energy register replaced the outlet's](ocpp-inlet-register-replaces-outlet.md)
- [A late `Transaction.Begin` doubled a part of the depot's energy](ocpp-late-begin-sample-doubles-energy.md)
- [The late end of a departed vehicle was resumed for the next one](ocpp-late-end-resumes-next-vehicle.md)
- [After a short stay in an outage of the store, the next vehicle is started](ocpp-late-short-stay-resumes-next-vehicle.md)
- [The repeated stop of an earlier transaction ended the running session](ocpp-late-stop-ends-next-session.md)
- [A reconnect split a transaction that kept the charger's own id](ocpp-local-id-splits-session.md)
- [Sessions of a charger in local time were dated hours early](ocpp-local-time-misdates-session.md)
- [A stop with the id -1 or a local id was not recorded](ocpp-local-transaction-id-loses-stop.md)
- [One low sample replaced the start of a session's register](ocpp-low-sample-replaces-start.md)
- [A session whose stop was lost read `finished`](ocpp-missing-stop-reads-finished.md)
- [An OCPP charger on a new connection was sent 0 A, although there was room](ocpp-new-connection-gets-zero.md)
- [Two stays at an offline charger became one session](ocpp-offline-stays-merge-into-one-session.md)
- [A sample that overtook the charger's queue doubled energy](ocpp-overtaking-sample-doubles-energy.md)
- [A start in one element for each phase added two thirds of the lifetime register](ocpp-per-phase-begin-counts-lifetime.md)
- [A stop with the id -1 ended another connector's session](ocpp-provisional-stop-ends-other-connector.md)
- [A queued sample of a clock that was ahead passed for an overdraw](ocpp-queued-sample-of-fast-clock.md)
- [The samples in an OCPP charger's queue were averaged over the outage](ocpp-queued-samples-are-averaged.md)
- [An OCPP session was split when its charger was removed and added again](ocpp-readded-charger-splits-session.md)
- [A reconnect forgot why a transaction had ended, so its vehicle was not resumed](ocpp-reconnect-forgets-interruption.md)
- [A stop went to the wrong connector if two transactions had one id](ocpp-refused-starts-share-id.md)
- [Any register value of an OCPP charger counted, for whichever transaction was running](ocpp-register-counts-any-value.md)
- [A jump of the register, or a restore, gave a session energy that it never had](ocpp-register-jump.md)
- [A relative `Transaction.Begin` made a session count the meter's lifetime](ocpp-relative-begin-sample-counts-lifetime.md)
- [After a restore, a finished session got the energy of later ones](ocpp-restore-adds-energy-to-finished-session.md)
- [A right final reading passed for a jump of the register](ocpp-samples-without-unit-lose-final-energy.md)
- [A second driver's authorization erased the first one's tag and start](ocpp-second-authorization-erases-first-start.md)
- [An OCPP session whose stop had no register read `finished`](ocpp-session-without-final-reading-reads-finished.md)
- [The energy of two plugs with one meter counted twice](ocpp-shared-meter-doubles-energy.md)
- [Short stays cost a conforming OCPP station its trust](ocpp-short-stays-end-trust.md)
- [A slow charger whose limit kept changing renewed its lease too late](ocpp-slow-calls-delay-renewal.md)
- [The first session after the end of summer time began an hour early](ocpp-summer-time-misdates-start.md)
- [A connector without a vehicle showed power](ocpp-vacant-connector-shows-power.md)
- [After an outage, the gateway started a transaction for an unauthorized vehicle](offline-departure-resumes-next-vehicle.md)
- [An offline site filled a new total](offline-site-starves-new-total.md)
- [Vehicles kept under 95% of an offline limit on mixed phases](offline-surplus-hides-shortfall.md)
- [An earlier gateway relays a malformed billing message that a later one has stored](old-gateway-relays-malformed-message.md)
- [One connector's old sample hid the overdraw of another for two minutes](old-sample-hides-overdraw.md)
- [One OpenADR failure kept other caps from being saved](openadr-one-failure-blocks-caps.md)
- [An OpenADR report did not mark a quarter with `has_gap`](openadr-report-ignores-energy-gap.md)
- [OpenADR reports were missing, or reported 0 kWh as measured](openadr-reports-missing-or-wrong.md)
- [The archive lacked the records of a stopped replica, and its lag read 0](operator-archive-omits-records-of-stopped-replica.md)
- [An archiver on a slow link stopped after one large batch](operator-archiver-on-slow-link-never-catches-up.md)
- [A charger whose id has a space could not be retired](operator-charger-id-with-space-cannot-be-retired.md)
- [The documented order of the upgrade doubled the energy of running sessions](operator-documented-upgrade-order-doubles-energy.md)
- [A provider's fast clock let an ID token outlast a revocation](operator-fast-provider-clock-undoes-revocation.md)
- [An upgrade was finalized without a site node](operator-finalize-ignores-site-nodes.md)
- [With the Helm chart, a CA rotation locked out native chargers](operator-helm-rotation-locks-out-chargers.md)
- [After a finalization, an archiver of the previous release saved no base](operator-old-archiver-saves-no-base.md)
- [A recovery dated its loss by the control log alone](operator-override-ignores-stale-record-replica.md)
- [An override took an unfinished copy for an empty record store](operator-override-imports-empty-record-copy.md)
- [An override took a deposed record leader's entries over committed ones](operator-override-prefers-deposed-record-leader.md)
- [No admin could revoke the token of a person](operator-personal-token-cannot-be-revoked.md)
- [After a power loss, the record store waited for a removed member](operator-power-loss-waits-for-removed-member.md)
- [A repeated restore said that no write was lost](operator-repeated-restore-claims-no-loss.md)
- [After a restore, gateways kept passwords that the store lacked](operator-restore-leaves-undeletable-password.md)
- [A restored cluster offered a rollback that its records could not make](operator-restore-mixes-format-versions.md)
- [After a restore, a stranger's vehicle was started under the depot's id tag](operator-restore-resumes-later-vehicle.md)
- [After a restore, a discard deleted a message that was not in its export](operator-restore-reuses-billing-sequences.md)
- [Stores that were restored from an archive started with a huge state](operator-restored-archive-inflates-state.md)
- [A revoked token read live data through the topology preview](operator-revoked-token-previews-topology.md)
- [The restore of the newest backup kept the records of an older one](operator-second-restore-keeps-older-records.md)
- [The restore of an earlier backup dropped all newer records](operator-second-undo-drops-newest-records.md)
- [An unreadable sector in a segment blocked the restore and the archiver](operator-segment-read-error-blocks-restore.md)
- [A person whose groups had over 1,000 depots could not sign on](operator-sign-on-refuses-many-depots.md)
- [The undo of a recovery dropped the bills that were answered since](operator-undone-recovery-drops-billing.md)
- [An outage's `max_amps` left out what the site cannot lower](outage-understates-draw.md)
- [In an overload, writes waited for seconds and none got 429](overload-queues-instead-of-refusing.md)
- [A pause of a gateway withdrew its chargers' trust](paused-gateway-withdraws-trust.md)
- [A charger that truthfully sampled 0 A lost its trust](paused-zero-samples-end-trust.md)
- [A price sheet with the hours 1 to 24 was read an hour late](prices-listed-by-their-ends.md)
- [`cost` paused a single-phase van until it was too late](public-cost-defers-single-phase-van.md)
- [A van that slept through the end of its pause read `ready`](public-sleeping-van-reads-ready.md)
- [A reported need of 60 Wh replaced a departure's 40 kWh](public-tiny-vehicle-need-replaces-roster.md)
- [A vehicle that drew nothing kept its neighbour paused](public-vehicle-without-draw-keeps-neighbour-paused.md)
- [A charger that emptied its queue of samples was disconnected for its rate](queued-samples-exceed-rate-limit.md)
- [Raising an early cap dropped the other safety caps of its batch](raised-early-cap-drops-other-caps.md)
- [Raising a total raised no budget above `uncontrolled` chargers](raised-total-strands-uncontrolled-vehicles.md)
- [A follower and a replay got different events](readers-get-different-events.md)
- [A cap on another charger raised a shortfall, and a second shift was missing](readiness-without-a-script.md)
- [A reconnect to another gateway duplicated a billing message](reconnect-duplicates-billing.md)
- [Records read complete although a cut-off charger had not reported all sessions](record-cut-off-sessions-read-complete.md)
- [An edit reopened a finished session](record-edit-reopens-finished-session.md)
- [The record store's followers fell behind without bound](record-followers-lag-without-bound.md)
- [A stopped vehicle paused its neighbours in an endless cycle](record-full-vehicle-cycles-under-plan.md)
- [A grid meter subtracted an outdated OCPP sample](record-grid-meter-subtracts-stale-sample.md)
- [Below a meter, an arrival waited over a minute behind later ones](record-meter-starves-ocpp-arrivals.md)
- [A moved charger recorded no more sessions](record-moved-charger-loses-energy.md)
- [A reconnect to a new owner repeated plug events](record-reconnect-repeats-plug-events.md)
- [A takeover counted a running session twice](record-takeover-doubles-energy.md)
- [A new tariff priced energy that was drawn before it was saved](record-tariff-change-reprices-energy.md)
- [A total, a meter and a plan started and stopped a vehicle without end](record-total-and-plan-oscillate.md)
- [A driver whom the CSMS had refused charged on after a reconnect](refusal-lost-at-reconnect.md)
- [A charger that refused its profiles cost its vehicle its precedence](refusing-charger-passes-for-full.md)
- [A copy that is relayed while the outbox is unreachable is not marked](relayed-copy-is-not-marked.md)
- [Renaming a circuit of an offline site stopped the other depots](rename-at-offline-site-stops-others.md)
- [A rename skipped confirmations](rename-skips-confirmation.md)
- [A renamed depot lost its departures, vehicles and tariff](renamed-depot-loses-departures.md)
- [A gateway that restarted in an outage of the CSMS chose the wrong OCPP version](restart-in-outage-picks-wrong-version.md)
- [After a restore, a limit moved to other readings beside a lost high one](restore-extends-metered-limit.md)
- [A restore renewed leases on the word of an outdated witness](restore-relies-on-outdated-witness.md)
- [After a restore, a failed write could delete the last profile of a model with two stack levels](restore-rewrites-only-profile.md)
- [A restore stopped the vehicle of nearly every trusted OCPP charger](restore-stops-every-ocpp-vehicle.md)
- [A second owner after a restore keeps a provisional step to 0 A](restore-successor-keeps-provisional-step.md)
- [A restore on a busy disk took most of a lease](restore-waits-for-serial-fsyncs.md)
- [A vehicle stayed paused after an outage, because it seemed to draw nothing](samples-around-outage-prove-idleness.md)
- [Every lease expired, and the metric stayed at 0](scale-expired-leases-are-not-counted.md)
- [A scheduled total gave a site 0 A](scheduled-total-gives-site-nothing.md)
- [A refused device reached the CSMS once at each gateway](second-device-reaches-csms.md)
- [One vehicle took its neighbour's fallback below `max_overload_seconds`](seeds-offline-division-ignores-rating.md)
- [Sessions that a charger's firmware forgets or cannot tell apart](sessions-that-firmware-forgets.md)
- [Sheets ignore text that they do not understand](sheets-ignore-unknown-text.md)
- [Sheets in ordinary forms are refused](sheets-refuse-ordinary-forms.md)
- [A sheet's `2027-03-01 06:00-07:00` was read as 06:00 at UTC-7](sheets-time-range-read-as-utc-offset.md)
- [A short OCPP lease ended before an offline site renewed it](short-ocpp-lease-ends-before-site-renews.md)
- [The shortfalls counted a vehicle that had left its cut-off OCPP charger](shortfalls-count-vehicle-that-left-offline.md)
- [A person's token outlasts their membership of a group](sign-on-outlasts-membership.md)
- [A copied or stolen site node](site-copied-or-stolen.md)
- [A scrape of a starting site node raced with its construction](site-metrics-race.md)
- [An offline site misses a correction of the store's clock](site-misses-clock-correction.md)
- [A site's truthful report was clamped](site-report-clamped-below-hardware-maximum.md)
- [A site reported a cap as `secured` before its delegation was stored](site-secures-cap-before-delegation.md)
- [A site left a step at 0 A after a clock jump](site-step-awaits-freed-headroom.md)
- [A flipped bit in the spool's manifest lost an outage's records without a gap](sites-corrupt-spool-manifest-loses-records-silently.md)
- [After an outage, a site's redials to the CSMS delayed safety cuts](sites-csms-redials-delay-safety-cut.md)
- [An early cap selected depots by their labels from before a waiting edit](sites-cut-by-new-label-waits-for-edit.md)
- [An offline site never ended a cap that had overtaken a large update](sites-early-cap-outlasts-its-end.md)
- [A high voltage became an observed maximum](sites-grid-meter-in-watts-latches-false-maximum.md)
- [True grid readings were refused after OCPP vehicles had tapered](sites-grid-meter-refuses-true-readings.md)
- [The store dropped a site's spooled sessions](sites-late-spool-drops-sessions.md)
- [A site's late confirmations hid a part of an excess](sites-late-start-missing-from-history.md)
- [The death of the store's leader took a site on a slow uplink to its offline limit](sites-leader-failure-resends-all-rules.md)
- [A moved charger lost its spooled sessions](sites-moved-charger-loses-spooled-sessions.md)
- [A site node's unsent sessions were dropped after their charger had moved](sites-moved-charger-loses-unsent-sessions.md)
- [A charger that left a site's depot stayed at that site](sites-moved-charger-stays-at-site.md)
- [An offline site priced energy by a tariff that had been replaced](sites-offline-site-prices-by-old-tariff.md)
- [An overtaken reading replaced a slow meter's valid one](sites-overtaken-slow-reading-lowers-load.md)
- [A site node kept the billing queue of a removed charger](sites-removed-charger-billing-never-delivered.md)
- [A site node that restarted in an outage recorded nothing](sites-restart-in-outage-loses-records.md)
- [A site's restart in an unconfirmed restore held its depot for ever](sites-restart-in-restore-blocks-ocpp-chargers.md)
- [After a restore, a running site could not get its depot](sites-restore-with-old-lock-needs-close-site.md)
- [A site kept fallbacks that exceeded its offline limit](sites-site-fallbacks-ignore-observed-maximum.md)
- [A site's `kept_amps` ignored the base load](sites-site-overstates-kept-amps.md)
- [A site's restart stopped its OCPP vehicles, and those of other depots](sites-site-restart-stops-ocpp-vehicles.md)
- [A site's shutdown stopped the vehicles of other depots](sites-site-shutdown-stops-other-depots.md)
- [Departures before slow grid readings became an observed maximum](sites-slow-grid-meter-latches-after-departures.md)
- [A cut before a slow grid reading counted as base load](sites-slow-grid-meter-stops-vehicles.md)
- [A slow grid meter understated a constant load](sites-slow-grid-meter-understates-load.md)
- [A slow meter's reading was stale before its bound](sites-slow-meter-stale-before-its-bound.md)
- [Over a slow uplink no cap read `enforced`, and a site served no OCPP charger](sites-slow-uplink-never-enforced.md)
- [Over an uplink with a round trip above 0.8 s, a site sent no record](sites-slow-uplink-never-sends-records.md)
- [A stream of small writes kept a restarted site from serving its depot](sites-small-writes-starve-catch-up.md)
- [A site that started in an outage lost its records if a controller had served its depot meanwhile](sites-start-in-outage-after-handover-loses-records.md)
- [A site that started on a full disk never sent its spool](sites-start-on-full-disk-withholds-records.md)
- [Status reads blocked the grid readings of a site's depot](sites-status-reads-delay-meter-cut.md)
- [Over a slow uplink a site never connected, or never sent a record](sites-uplink-over-one-second-never-connects.md)
- [A controller that lacked CPU kept its depots](slow-controller-keeps-its-depots.md)
- [A slow record follower stopped the transfer of the history](slow-record-follower-stops-history-transfer.md)
- [One slow successor throttled the writes of the whole fleet](slow-takeover-throttles-fleet.md)
- [Slow uploads of one depot delayed a safety cut in another by 39 s](slow-uploads-delay-safety-cut.md)
- [A legal upgrade with two `Connection` lines got status 400](split-connection-header-refused.md)
- [Stalled uploads of one depot delayed a safety cut in another by 38 s](stalled-uploads-delay-safety-cut.md)
- [Standby current that followed its own withdrawal stopped an arriving vehicle](standby-grant-overtakes-withdrawal.md)
- [Gateways that had lacked CPU did not recover](starved-gateways-do-not-recover.md)
- [Totals, brief faults and many caps had no events](states-without-events.md)
- [After the store's clock was set back, an exceeded cap read `enforced`](step-back-keeps-stepped-bound.md)
- [Firmware without steps left a part of the offline limit unused](stepless-firmware-wastes-offline-share.md)
- [One flipped bit made a store ignore later revocations](store-corrupt-revocation-file.md)
- [One cut link between the two leaders blocked billing commands and backups](store-cut-link-blocks-billing-commands.md)
- [A stopped store counted as one with room](store-dead-member-counts-as-room.md)
- [Deleted billing messages stayed on disk for weeks](store-deleted-bills-stay-on-disk.md)
- [Rules that ended at one instant lost their records](store-expiry-of-many-caps-drops-history.md)
- [The audit export reported stored entries as lost](store-export-invents-audit-gap.md)
- [Free space near 1 GiB passed the record store's leadership around](store-free-space-swings-record-leader.md)
- [With full disks, safety writes made the stores exit](store-full-disks-end-all-stores.md)
- [One valid batch lost its audit entries and cap history](store-large-batch-drops-history.md)
- [One low disk blocked the whole record store](store-low-disk-on-record-leader.md)
- [One stopped record replica blocked backups and event streams](store-one-stopped-copy-blocks-backups.md)
- [After an outage, the first controller to return got all depots](store-outage-moves-all-depots.md)
- [Two replacements in a row left the record store without a majority](store-removal-overtakes-record-copy.md)
- [A new admin token gets 403 for billing while one store's disk is slow](store-slow-disk-refuses-new-admin-token.md)
- [A takeover in an outage of the record store dropped events](store-takeover-drops-queued-events.md)
- [A takeover in an outage of the record store dropped sessions](store-takeover-drops-queued-sessions.md)
- [A cap of 0 A read `enforced` beside a sample of 50 A](suspected-draw-at-zero-limit.md)
- [Each takeover started a new minimum pause at `uncontrolled` chargers](takeover-pauses-waiting-uncontrolled-vehicle.md)
- [A takeover stopped a vehicle in another depot of a total](takeover-raises-lowest-budget.md)
- [A takeover's reports kept audit entries from the record store](takeover-reports-starve-transfer.md)
- [An upload of later prices erased those of the next days](tariff-later-upload-erases-present-prices.md)
- [Renaming a metered circuit stopped the vehicles that rest on its reading](topology-rename-of-metered-circuit-stops-vehicle.md)
- [A total read enforced while a site under it was offline](total-enforced-without-evidence.md)
- [A total gave freed current to an offline site](total-gives-current-to-offline-site.md)
- [A total read `enforced` after an edit had raised a base load beside its readings](total-misses-metered-base-load-edit.md)
- [A total omitted an OCPP charger that an edit had just added](total-omits-added-ocpp-charger.md)
- [A scheduled total relied on the step of a silent charger with an untrusted clock](total-relies-on-untrusted-step.md)
- [After a site's restart, an edit of another depot left a total exceeded](totals-closed-site-excuses-waiting-vehicles.md)
- [A triggered sample was answered, and lost at a reconnect](triggered-sample-answered-from-memory.md)
- [The manual described a filter of statuses that did not exist](triggered-status-is-relayed.md)
- [Vehicles stopped because a new owner could not cut them under an undated reading](undated-reading-blocks-cut.md)
- [A single-phase vehicle was deferred like the others of its model, and read `on_track`](unmeasured-vehicle-reads-on-track.md)
- [A charger with an unusable clock lost its share of an offline limit](unusable-clock-loses-offline-share.md)
- [An id in another letter case registers a second vehicle](vehicle-id-in-another-letter-case.md)
- [A clock that was a week ahead deleted all events](wrong-clock-deletes-events.md)
- [The zones' packet relay stalled beside the load generator](zones-relay-stalls.md)
