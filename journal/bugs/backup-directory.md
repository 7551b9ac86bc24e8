# `cluster backup` uses the wrong directory, and does not sync it

- **Found by:** an independent test of the operator's tools, run by a model. The missing sync was found by a model that read the code for the fix.
- **Symptom:** A new file at `LINK/../FILE` gave exit code 1 if the link led to another file system. For any path, a power loss just after "Saved the backup" could leave the previous file or none; `strace` showed no `fsync` after the rename.
- **Cause:** The temporary file went into `filepath.Dir` of the path, which removes `LINK/..` as text, while the kernel follows the link. `renameio` syncs the file, but not its directory.
- **Fix:** The directory's links are resolved first, and the directory is synced after the rename. A directory that the user cannot read, or whose file system has no such call, is still not synced.
- **Test:** `TestPathOfANewBackupHasNoLinkInItsDirectory`, and the script `backup-is-not-durable`.
- **Cost:** One more `fsync`.
