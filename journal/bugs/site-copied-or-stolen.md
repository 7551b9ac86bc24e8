# A copied or stolen site node

Found by a review of the manual against the list of known faults, run by a model. None of these was reproduced on real processes.

## Two sites grant at once

**Cause.** The lock's id has the file's inode, so a copied file is another lock. A disk image keeps the inode. Its site then closed the delegation of the original, which could still be running without its uplink.

**Fix.** `site.machine` beside the lock lists the machine's permanent hardware addresses. On a machine with none of them, the lock gets a new id. The lock file keeps its form, so v0.5.0 reads it. Test: `TestDiskImageOnAnotherMachineHasAnotherLockID`.

**Rejected.** `/etc/machine-id` is part of the image. The DMI serial number needs root. Mixing the addresses into the id would change every id at the upgrade, and with each USB modem.

**Cost.** A disk that moves to another machine after a crash needs `close-site`.

**No fix is possible** for a false `close-site`, or for a clone that equals the original in all that it can read. The store gets the same messages whether the first site is off or only cut off. If it waits, a dead site's depot never charges again. If it does not, the first site goes on renewing leases, which is its purpose. Only [firmware that remembers the new owner](../site-takeover.md) can end that, and OCPP chargers have none. `TestKnownFaultOfAFalseAttestation` is expected to fail.

## Incomplete requests fill a store's memory

**Cause.** gRPC buffers a message as it arrives, and a site may have 256 calls of 256 MiB each.

**Fix.** A site's call ends after 30 s, unless its request has arrived and its response is a stream. With the read rate of 1 MiB/s and its burst of 128 MiB, that leaves about 160 MiB for each depot, by calculation. Test: `TestSiteCallEndsUnlessItsRequestArrives`.

**No fix is possible** for a stolen site that misreports its share of a total within its rating. The store has no other source for what that depot draws, and the thief can draw that much anyway.

## Chargers accept a revoked site

**No fix is possible** without giving up outages. A charger that reaches only the thief sees a site that has been offline since before the revocation, and it must accept that one. A revocation list cannot reach it. A short certificate would end the real site's service after that time, and OCPP firmware checks no list of ours. `TestChargerRefusesARevokedSite` is expected to fail.
