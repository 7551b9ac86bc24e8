# The dashboard drops a list of all weekdays

- **Found by:** the independent test of the clients, run by a model. It has no script.
- **Symptom:** Any edit of a rule with `weekdays: [mon-sun]` warned that it changes the cap's times. If the window's start equalled its end, the form refused the edit.
- **Cause:** The form read seven checked days as a window without `weekdays`, in which those two times must differ.
- **Fix:** It keeps the list if the saved rule has all seven days.
- **Test:** `TestDashboardKeepsAListOfAllWeekdays`.
- **Cost:** None.
