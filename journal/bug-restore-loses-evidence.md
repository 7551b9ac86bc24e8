# A restore loses evidence that no admin wrote (open)

**Cases.** `suspects-restore-forgets-high-reading`, `suspects-restore-binds-second-device`, `suspects-restore-trusts-faulty-charger`, `suspects-restore-forgets-draining-charger`.
**Found by** the follow-up of the independent tests' leads, run by a model.

| Lost with the writes after the backup | Result after the confirmation |
|---|---|
| A stopped meter's reading above the maximum | 140 A on 100 A |
| The binding of a device that is offline, while a second one has its id | 56 A on 40 A |
| An OCPP charger's loss of trust | 52 A on 40 A, when the fault recurs offline |
| A cut-off charger that was added and removed | 64 A on 48 A |

**Cause.** The backup is the same with and without these events, and the admin has no change to repeat.

**No fix was built.** The state alone could only assume the worst everywhere: each meter that is silent, each unbound id and each OCPP charger would hold back its depot
after every restore, and nothing bounds an unknown charger. A controller that outlives the restore has the evidence. It could send its records to the new
generation, and the store could merge those that raise a load. That needs a new message, and does not help if the controllers were lost too.
