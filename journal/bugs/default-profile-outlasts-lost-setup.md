# A default profile of 0 A outlasted a setup that a restore had lost

- **Found by** a sweep of the deterministic simulation (`811003494@TestOCPPSchedules`).
- **How it showed:** An OCPP 1.6 charger accepted each lease of 16 A and stayed at 0 A.
- **Cause:** In a setup it refused two maximum profiles, and accepted a default profile of 0 A. The setup's last step removes that. Before it, the schedule restored an earlier backup as a complete one, in which the charger was set up.
- **Why it stays open:** It takes a false proof of completeness, so the disks of all stores must have been rolled back. Any other restore keeps the pending setup or starts a new one.
  The gateway could clear that profile wherever it clears the temporary guard. But in OCPP 2.0.1 that is a clear by id, which firmware that ignores ids applies to every profile, at each reconnect of a paused charger. That was rejected on paper.
- **Test:** `TestKnownFaultOfADefaultProfileFromALostSetup` is expected to fail.
