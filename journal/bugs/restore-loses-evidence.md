# A restore loses evidence that no admin wrote

**Cases.** `suspects-restore-forgets-high-reading`, `suspects-restore-binds-second-device`, `suspects-restore-trusts-faulty-charger`, `suspects-restore-forgets-draining-charger`.
**Found by** the follow-up of the independent tests' leads, run by a model.

| Lost with the writes after the backup | Before | Now |
|---|---|---|
| A stopped meter's reading above the maximum | 140 A on 100 A | 100 A |
| The binding of a device that is offline, while a second one has its id | 56 A on 40 A | 40 A |
| An OCPP charger's loss of trust | 52 A on 40 A, when the fault recurs offline | 40 A |
| A cut-off charger that was added and removed | 64 A on 48 A | 48 A |

**Cause.** The backup is the same with and without these events, and the admin has no change to repeat.

**Fix.** An owner keeps a copy of each depot's records and readings (`mirror`). When its session shows an unconfirmed restore, it reports its ended epochs, and the
state merges whatever raises a load or withdraws trust (`lostepochs.go`). A part whose charger or circuit the state lacks waits for the admin to repeat that edit. At the
confirmation, unknown chargers start to drain. A cursor for each depot makes the merge happen once, so a repeated report undoes no `topology reset`.

We first gave up, because the state alone could only assume the worst everywhere: each silent meter, unbound id and OCPP charger would hold back its depot after every
restore, and nothing bounds an unknown charger.

**Tests.** `lostepochs_test.go`, which includes random histories around a restore, and `TestRunningNodesGiveARestoredStoreWhatItsBackupLacks`.

**Cost.** A controller keeps about 90 more bytes for each charger, and each depot's config. `cluster confirm` waits up to 5 s for the reports.

**What remains.** If the depot's controller was lost too, nothing has the evidence. The review then names the depot. `TestRestoreWithoutAReportKeepsAHighReading` is expected to fail.

**Later finds** of the edit schedules, once their controllers sent these reports:

| Seeds | Cause | Fix and test |
|---|---|---|
| 2180 | The confirmation dropped the report of a replacement while the retired device was still offline. A third device then took the id, and freed the replacement's current. | The report proves that drain, so the confirmation binds the replacement. `TestConfirmationKeepsALostReplacementWhileTheRetiredDeviceIsOffline` |
| 140858, 203938, 242251, 255404 | Neither the review nor the status waited for the report of a removed depot. | They do. `TestRemovedDepotIsUnreportedToo` |
| 358, found by a model's review of this change | Only the CLI waited for the reports. `POST /v1/cluster/confirm` did not, and the store dropped them afterwards. | The api node waits too. `TestConfirmationWaitsUntilAFormerOwnerHasHadTimeToReport` |
| 15000041029 | A high reading was not merged into a depot that had been removed and was still draining. | It is. `TestReportRestoresTheHighReadingOfARemovedDepot` |
| 5789, 6958, 7336, 7730 | A new owner called a cap `enforced` before the former one's report of a faulty charger had arrived. | An api node ignores an unreported depot's answer for 5 s. `TestRuleIsNotEnforcedUntilAFormerOwnerHasHadTimeToReport` |

Without that timeout no safety cap could read `enforced` before the confirmation if the controllers were restarted too. They then pay 5 s of `saved`. Cuts do not wait.
