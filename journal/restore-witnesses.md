# Witnesses of a restore

The [archive and its one rule](restore-archive.md) left four faults after a restore without any later log:

| Fault | Effect |
|---|---|
| A cut-off charger was added and removed after the backup | 64 A on a rating of 48 A. v0.4.0 had merged it from the running owner's copy of the depot. |
| The repeated retirement of a device bound a third one | The lost replacement stopped counting: 102 of 200 directed schedules exceeded a cap. |
| A silent charger moved from a held depot to a released one | The destination was not held, although a lost move may have wired it there. |
| Any depot may have lost a scheduled cap | No lease was renewed until the confirmation, so the whole fleet fell to its fallbacks. |

The third was an omission: one function now extends a hold, whatever the state of the depot. The others lack evidence that no charger or meter has.

## Who knows

| Option | Result |
|---|---|
| Merge the owners' copies again | Rejected. That was 1,000 lines and 31 bug fixes, because it wrote records, slots and readings into a state that the admin was editing. |
| Hold every depot until it is attested | Rejected. The admin would answer the confirmation's question a second time, with `--all`, and so also release the depots that lack real evidence. |
| Renew every lease with the steps that the charger lists | Failed. A lease that ends before a start has no step, so the lost cap is exceeded; the mutation "S15 lease is renewed past the start of a lost cap" is this design. |
| Give each grant a step for the next start, needed or not | Rejected. `secured` would have to wait for every charger's answer, firmware without steps gains nothing, and each restore would end all vehicles' charging at the next daily cap. |
| **The former owner lists its devices and its first lost start** | Chosen. The store copies neither into a record or a rule. A device that the state lacks holds the depot, and the start bounds the leases. |

A witness can only hold more, or allow a renewal. So its order among the admin's edits does not matter, and a late one holds a released depot again.
A missing device leaves the list when the state binds it. An isolation does not end it, because that may be the repetition of one from before the device got its current.
A late witness at first named chargers that had drained since the restore, which held a depot in 1 of 12,000 schedules. It now gives its edit revision: without a lost edit, the backup had all its chargers.
That still asked whether the id counts now, and so held a depot in which a drained id had got another device. The store now remembers each depot's drains since the restore, which makes the result independent of when the witness arrives.
After a lost edit, only a drain that the device has confirmed itself counts.

OCPP chargers, and firmware that does not list its steps, get no renewal beside any lost cap, however distant: a grant could erase a step that nobody can see.

## Without a witness

If the owner has ended together with the stores and their logs, the information does not exist.

- In one execution, a charger is added, gets a fallback, is cut off and is removed. In the other, nothing happens. The backup, the admin's present topology and every reachable charger are the same in both,
  once those have rebooted. The second must release the depot at the confirmation, so the first does too. Two replacements of one device are alike. The review names such depots, and the known fault remains for them.
  A gateway that has outlived the restore does differ: its last claim lists the added charger. I did not use that. A claim has neither exposures nor the devices of native chargers, so it would hold depots for drained chargers, and miss a replacement.
- In one execution, a cap is saved for a minute later, and is secured by the leases without any new grant. In the other, none is saved. Again all survivors are the same. A renewal breaks the cap in the first, and none
  stops vehicles in the second. Safety decides, so those depots get no renewal. That matters only if the restore takes less than a lease.

An owner that was cut off from the store before its end is an outdated witness. If its successor has ended too, what only that successor knew is lost like any other write.
The gateways now [show that such a witness is outdated](bugs/restore-relies-on-outdated-witness.md), so that no lease rests on it.
