# A range of phases with spaces is read as two phases

- **Case:** `clients-csv-phase-range-drops-l2`, found by the independent test of the clients, run by a model.
- **Symptom:** The cell "L1 - L3" was saved as L1 and L3, and L2 carried 64 A on a 32 A fuse.
- **Cause:** Three exact spellings of the range were refused, while the list syntax accepted any mix of spaces and hyphens.
- **Fix:** Any cell with the digits 1 and 3 and a hyphen between them is refused as ambiguous, and so is "1/3". The labels cell "region=east zone=1" had the same fault: it became one label, so the depot missed its caps. It is refused too.
- **Tests:** `TestRangeOfPhasesIsRefusedInEverySpelling`, `TestLabelsWithoutASeparatorAreRefused`.
- **Cost:** A label whose value has a space or bar and then an equals sign needs YAML or JSON.
