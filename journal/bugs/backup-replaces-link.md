# `cluster backup` replaces a symbolic link or a pipe

- **Case:** `tools5-backup-replaces-link-or-pipe`, found by an independent test of the tools, run by a model.
- **Symptom:** It exited with 0, but the link's target kept the old backup, and the pipe's reader got nothing.
- **Cause:** The verified file was renamed over whatever had that path.
- **Fix:** It replaces the target of a link, and refuses any other existing path that is not a regular file. That includes a link without a target, as on a share that is not mounted. All other renames are inside directories that ampgrant creates.
- **Test:** `TestBackupFollowsALinkAndReplacesNoPipe`.
- **Cost:** A link such as `latest` to a dated backup now replaces that backup, as `cp` would.
