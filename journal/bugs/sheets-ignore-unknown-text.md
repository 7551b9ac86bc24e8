# Sheets ignore text that they do not understand

- **Cases:** `fleet-header-time-zone-ignored`, `fleet-header-unit-misread` and `fleet-row-named-total-dropped`, found by an independent test of the planning commands, run by a model.
- **Symptom:** `Departure (UTC)` was read as local time, 5 hours off in New York. `Target (kWh)` became a percentage, and `pence per kWh` pounds. A row whose first cell was `Total` was dropped, and its departure deleted. None had a note.
- **Cause:** Any bracketed suffix was stripped as a unit, which only three parsers read. A price's currency was optional, so an unknown word in its position was skipped. Currency signs were deleted from cells. One cell decided what a row of totals is.
- **Check:** `TestEachSuffixCellAndRowIsUsedNotedOrRefused` edits each header, cell and row of five sheets, and requires another result, a note or an error. It failed at its first edit.
- **Fix:** The header is read once, and each kind of column has a closed list of words. A time applies a zone, a date order and AM or PM, and refuses other words. A price is read backwards from its unit of energy, and its signs must fit the tariff's currency.
  A row of totals has at most one count in the columns that identify a row. Titles, totals, unnamed columns and a `date` that contradicts the row's time get notes.
- **Also fixed:** A price sheet with only a row of totals caused a panic.
- **Options that were rejected:** A note for an unknown suffix of a time, since the time would still be wrong. A table of zone abbreviations, since `CST` and `IST` are not unique; only the depot's own are accepted.
  `IsDataRow` as the test for totals, since `Total,,160` in a vehicle sheet passes it, and a customer's row with a mistyped time fails it.
- **Other tests:** The rest of `ignored_text_test.go`, and the cases. Of 252 variants of four sample sheets, as spreadsheets and people save them, none was misread.
- **Cost:** A harmless but unknown suffix of a time or a price is now refused. So is a currency in the header that `golang.org/x/text` does not know; `--currency` still takes it. A title is noted but not read, even if it names a zone.
