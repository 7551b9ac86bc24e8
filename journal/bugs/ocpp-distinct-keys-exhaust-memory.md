# Messages with many distinct keys took a gigabyte of a gateway's memory

- **Found by** an earlier run with scripted chargers, by a model.
- **How it showed:** With 80 chargers that sent messages of 95,000 distinct keys, a gateway peaked at 1.2 GB instead of 330 MB.
- **Cause:** The check for duplicate names keeps every name. One such message of 0.9 MB allocated 14 MB.
- **Fix:** A charger's message over 32 KiB is not checked. Its calls were already read leniently if they failed the check, and a reply of that size has no valid status, so it acknowledges nothing. With 80 such chargers, the peak fell from 956 MB to 167 MB, in one run each.
- **Tests:** `TestDistinctKeysCostNoMoreMemoryThanAFewCopiesOfTheirMessage`.
- **Also fixed:** A billing message with a duplicate name was kept in the handover, and then failed that check on the next connection. See `TestCopyWithADuplicateNameSurvivesAReconnect`.
- **Cost:** None.
