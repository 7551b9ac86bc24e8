# A restore renewed leases on the word of an outdated witness

Found by a review of the documented exceptions, made by a model.

**How it showed.** An owner was cut off, and its successor secured a scheduled cap and ended with the stores. After the restore the former owner knew of no lost cap, so the leases were renewed past its start.
The directed schedule failed at its third seed. It was not run on real processes, where the restore would have to take less than a lease.

**Cause.** The store took any witness from the backup's epoch on for the last owner.

| Evidence of a later owner | Result |
|---|---|
| The witness's own last confirmation | Nothing that is left knows when the store ended. |
| The epoch that a charger reports | The first fence after the restore overwrites it, before the witness has arrived. OCPP chargers have none. |
| **The highest epoch that a gateway has seen** | Chosen. A gateway keeps it anyway, to refuse older claims. |

**Fix.** The restored owner's claim names the generation. A gateway remembers the depot's last epoch before that, and sends it with each attachment. If it is above every witness's, the owner treats the depot as one without a witness.

**Test.** The sequence "restore with an outdated witness", its two mutations, and `TestOwnerLearnsOfEachLaterWitness`.

**Cost.** It starts at the finalization. Such a depot's vehicles fall to their fallbacks until the confirmation, also if no cap is lost.

**What remains.** If the gateways have restarted too, no survivor differs from those of an execution without a successor, in which the leases must be renewed. And a device that only the successor counted is missed, as [without any witness](../restore-witnesses.md#without-a-witness).
