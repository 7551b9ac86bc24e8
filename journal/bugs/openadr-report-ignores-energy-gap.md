# An OpenADR report did not mark a quarter with `has_gap`

Found by an independent test, run by a model.

**How it showed.** A native charger without a register served vehicles while it was cut off. The depot's record had 21 of 119 Wh and `has_gap`, and the report had that energy without `DATA_QUALITY`.

**Cause.** `buildResourceReport` is older than `has_gap`, and did not read it.

**Fix.** Such an interval is `MISSING`. A report with the same values is replaced if a gap appears in an unmarked interval.
The marks of an outage are now compared by interval, or the lasting mark of a gap would keep them all.

**Tests.** `TestOnlyTheIntervalOfAQuarterWithAGapIsMarkedAsMissing` and `TestGapCorrectsTheMarksOfAReportWithTheSameValues`.
The tester's script is not among the cases, because it waits up to 20 minutes for a report to be due, which exceeds their timeout.

**Cost.** One more correction if the depots of a report return from their outages at different times.
