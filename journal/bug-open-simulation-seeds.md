# Failures of a sweep of 800,000 schedules that stay open

All were found by the deterministic simulation, run by a model. `TestKnownFailures` has each as an expected failure. The causes come from the ends of
their traces; none was reproduced on real processes, and no fix was tried. The table omits the prefix 21000 of each seed.

| Seeds | Cause | Why it stays |
|---|---|---|
| 001435, 071635, 150780, 230705, 350448 | A worst-case share of 0 A cannot rise before a restore is confirmed, and a meter stops. | That is S15. |
| 010794, 211129, 256971, 310134, 338652 | A step to 0 A stays before a restore is confirmed, although there is room at its start. | That is S15. |
| 070462 | A device is retired before a restore is confirmed, and its maximum takes a whole total. | The restore may have lost its replacement. |
| 131949 | The first division of a total adds a silent charger's 10 A and a minimum of 6 A on another phase (`newClaim`). | No time. A fix changes how an entry is applied. |
| 350703 | The increase interval gives an OCPP charger a target of 0 A, after a step of its clock or a stalled link. | Not traced further. |
| 171548, 259160 | A vehicle is paused after a takeover in a metered depot, beside a neighbour that answers late or after a jump of the store's clock. | Not traced further. |
| 261396 | The depot's writes are lost within 11 s of a metered start, so its cap loses `secured`. | The evidence is gone. The other six such seeds [are fixed](bug-takeover-withdraws-secured.md). |
