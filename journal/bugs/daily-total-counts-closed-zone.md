# A daily total stopped vehicles for the base load of a depot whose window was closed

**Case.** `grants-daily-total-counts-closed-zone`. **Found by** the independent test of the controller, run by a model.

**Symptom.** Two depots 7 h apart had a base load of 60 A each, under a daily total of 100 A whose windows never overlapped. The open one got a budget of 0 A for its whole window.

**Cause.** One limit was divided among all budgets, active and scheduled, whether or not they could ever be active together.

**Fix.** The total has one limit for each group of time zones whose present or next windows have a common instant. A depot may be in several groups, which the division
handles like overlapping totals. `secured` is judged by the same groups.

**Test.** `TestDailyTotalIsSharedOnlyByOverlappingWindows`.

**Cost.** Windows that are at most 61 minutes apart still share the limit. The state knows only the present UTC offsets, and a change of daylight saving time could make such windows overlap after both were secured.
