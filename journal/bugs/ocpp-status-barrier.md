# Four wrong drivers and a stranded vehicle at the status barrier

- **Found by** the independent test of [that fix](ocpp-resume-between-fast-replies.md), run by a model.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `fixes13-queued-repetition-passes-barrier`, `fixes13-triggered-status-hides-call-gap` (regressions) | One call directly after a slow reply passed for proof that the charger does not pace its queue. A status from 5 s before the trigger counted as current. | Only an untriggered billing message within 0.5 s of the previous call proves that. The status may be dated at most 3 s before the trigger. | `TestResumeNeverFollowsAQueuedChangeOfVehicles` |
| `fixes13-repeated-start-skips-barrier` | A round trip of any age confirmed a silence. | It must be from the last second. | `TestLinkThatStallsAfterTheTriggerDoesNotShowAnEmptyQueue` |
| `fixes13-triggered-status-passes-for-separate-queue` | A triggered status passed a failed message, behind which the others waited. | A resume in an outage needs an untriggered one to have done so, or `Finishing` without a later `Authorize`. | `TestOnlyAnUntriggeredStatusShowsThatAVacancyWouldPassAFailedMessage` |
| `fixes13-late-triggered-status-prevents-resume` (regression) | A late status required 6 s of silence. | A charger that does not pace its queue needs only the shorter silences. | `TestStationWithFrequentSamplesIsResumedWithoutATimelyStatus` |

- **Cost:** On 2.0.1, a transaction that ends in an outage of the CSMS is usually resumed only after it, and status says so (`fixes17-outage-prevents-resume-on-201`). cd1c64c resumed it within 5 s.
- **Later fix:** On 1.6, `Finishing` could be that of a next driver who was authorized locally, so it [no longer counts](ocpp-second-finishing.md).
- **Open:** In an outage, a station's second end waits behind its first, so only one vehicle is resumed before the CSMS returns (`fixes13-outage-strands-second-connector`). cd1c64c resumed both, but a resume without that report [billed the wrong driver](ocpp-wrong-driver.md).

The case `record5-late-start-leaves-phantom-demand`, from the independent check of recorded load, run by a model, also passes since the barrier.
An `Available` had overtaken the start of a session of under 1 s, and the empty connector kept a demand that starved its neighbour. We did not trace which part of the barrier corrects it.
