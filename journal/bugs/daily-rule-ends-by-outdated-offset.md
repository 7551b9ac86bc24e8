# A daily rule for the fleet or a label ended by an outdated UTC offset

- **Found by:** a review of the controller, run by a model.
- **How it showed:** A time zone was added, or its offset changed, while such a rule was active. Until the window closed, steps were planned with the rule's end at the earlier offset, or in UTC, so a step could be too low.
- **Cause:** A controller computed each wide rule's end once, from the offsets in the update that put it. The store puts a rule again only when its phase changes.
- **Fix:** A depot's plan decides the end of a wide daily rule in its own time zone, as it does for its own rules. That also covers an offset that changes between the plan and the start.
- **Rejected:** Sending all daily rules again with each new offset. That work has delayed safety cuts before.
- **Test:** `TestWideDailyRuleEndsByTheClockOfANewTimeZone`
- **Cost:** If one of the lowest daily rules ends before a near start, the plan checks the decisive rules of each distinct daily schedule. They count in the interval between plans, like the scheduled ones.
