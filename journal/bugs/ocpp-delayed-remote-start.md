# A delayed remote start charged the next vehicle for the previous driver

- **Found by** a model that wrote [the status barrier](ocpp-resume-between-fast-replies.md), and listed as a known issue. Case: `ocpp-stalled-link-delays-remote-start`.
- **How it showed:** The call took 12 s to arrive, and the vehicle was replaced meanwhile. The next one went on charging under the previous driver's id tag.
- **Cause:** OCPP has no conditional start, and nothing checked the outlet once the call was sent.
- **Fix:** `late_start.go` follows the first transaction under that tag. If the outlet was `Available` before the charger's answer, or up to 6 s after it, the gateway stops that transaction by its id, never resumes it, and warns.
  The order of the reports does not matter, because statuses and billing messages may have separate queues.
- **Wrong guess:** The first draft forgot the remote start at any rejection. A repetition is rejected exactly when the first call has taken effect.
- **Tests:** `TestTransactionOfARemoteStartThatFollowsAVacancyIsStopped`, and the case in `TestFixedBugs`.
- **Cost:** A driver who unplugs within those 6 s of an accepted call that started nothing, and presents the same tag within 2 minutes, is stopped once.
- **Found by the independent test of the fix,** run by a model: the error `NotSupported` did not count as a rejection, so the driver's own next session was stopped (`fixes20-refused-resume-stops-own-session`, `TestDriverWhoPlugsInAgainAfterAnUnsupportedRemoteStartIsNotStopped`).
  A model that passes through `Available` as it executes the call is stopped too (`fixes20-transient-available-strands-resumed-vehicle`). That stays open: a queued change of vehicles without timestamps sends the same. No real firmware is known to do it.
- **What remains:** The call cannot be recalled, so the CSMS still gets a transaction of seconds (`TestStalledLinkDeliversNoRemoteStartToTheNextVehicle`). In an outage of the CSMS its start, or on 1.6 its id, waits in the charger.
  A later connection does not know of the call. The handover could name it, but may be older than the call, and a stop without evidence of a vacancy would end correct sessions.
