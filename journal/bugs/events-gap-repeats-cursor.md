# A gap repeated the previous event's cursor

Found by reading the code, in the independent test of the clients, run by a model.

**How it showed.** A receiver that removes duplicates by cursor would drop the gap. The command's cursor file was also renamed without an fsync, so a power loss could empty it.

**Fix.** A gap has the position of the last event that it stands for. The file is written with `renameio`.

**Test.** `TestEachGapHasACursorOfItsOwn`. No test covers the fsync.

**Cost.** With `--cursor-file`, each event costs an fsync.
