# A backup of format version 4 starts with `ampgrant-backup 3`

- **Found by:** a model's comparison of a backup with the manual.
- **Cause:** The header is a literal, which was not raised with the cluster version. An earlier build so refused the snapshot inside, and not the header.
- **Fix:** The header has version 4, and all four are read.
- **Test:** `TestRestoreStartsANewGeneration` compares it with the cluster version.
- **Cost:** None.
