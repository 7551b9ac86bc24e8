# A failed `init node` leaves credentials that no command accepts

- **Found by:** a model's reading of the code.
- **Cause:** The files that were written before the error stayed. `init node` then refused the directory, and `init renew` could not read it.
- **Fix:** A failed creation removes its files.
- **Test:** `TestFailedCreationLeavesNoFile`.
- **Cost:** None. A process that is killed meanwhile still leaves a directory, which the admin must delete.
