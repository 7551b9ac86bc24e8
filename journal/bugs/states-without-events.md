# Totals, brief faults and many caps had no events

It was listed among the limits of the event stream.

**How it showed.** A total never had `rule.enforced`. A connector's fault between two rounds left no trace. A depot's first 1,000 caps hid all others, also those of a higher tier.

**Cause.** No owner knows whether a total holds, and a round saw only the present state.

**Fix.** The record store's leader compares the totals every 2 s, as an owner does its caps. A connector's report counts the starts of faults. The limit of 1,000 is for each tier, and a new cap beyond it is a `gap`.

**Test.** `TestEachVersionOfATotalIsEnforcedOnce`, `TestEnforcementOfATotalIsAnEvent`, `TestFaultBetweenTwoRoundsIsReported`, `TestCapsBeyondTheLimitOfATierAreAGap`.

**Cost.** 24 bytes for each connector. Other states under 2 s, such as a risk or a demand without a session id, can still be missed.
