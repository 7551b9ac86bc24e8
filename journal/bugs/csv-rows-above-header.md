# Data rows above a sheet's header are dropped

- **Case:** `clients-csv-rows-above-header-dropped`, found by the independent test of the clients, run by a model.
- **Symptom:** A sheet that was sorted with its header lost the depots before "depot" in the alphabet, and a lowered rating was not saved.
- **Cause:** Every row above the header counted as a title.
- **Fix:** A line above the header is refused if it has an id in the header's `circuit` column and a further field, or a depot's id and one of its values, under any of the three delimiters. That also covers joined sheets with the same columns.
- **Test:** `TestNoDataRowIsDropped`.
- **Rejected:** Reading such rows as data. An empty `depot` is that of the row above, which sorting has changed.
- **Cost:** A title that looks like data must be deleted.
