# After one failed read, a removed password keeps working

- **Case:** `edges-password-file-never-read-again`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** A new `--ocpp-passwords` was unreadable until its mode was corrected. Afterwards the removed password still worked, and the new one got 401.
- **Cause:** The file's size and modification time were recorded although the read had failed, and `chmod` changes neither.
- **Fix:** A failed read is repeated. A change is detected by inode, size and change time, which also finds a copy that keeps the modification time. A removed password also left its open connection alone; that now ends within about 1 s.
- **Tests:** `TestFailedReadIsRepeated`, `TestReplacementWithTheSameSizeAndTimeIsRead`, `TestRemovedPasswordEndsItsConnection`, `TestFileThatIsBeingCopiedRemovesNoPassword`.
- **Regression:** `clients2-truncated-password-file-closes-chargers`, found by the second independent test of the clients, run by a model. A copy that ended within a hash was valid, so the fix closed every later charger. A last line with a short hash and no line break is now invalid (`TestFileThatEndsWithinAHashIsInvalid`). An empty file still removes all passwords, since an admin may empty it after a leak.
- **Rejected:** Closing connections at the first read that lacks their password. `cp` empties the file first, so the content must be the same in two polls.
- **Cost:** A wrong but valid file disconnects the chargers that it omits, and not only at their next login.
