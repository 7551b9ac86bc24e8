# `cluster backup` replaces a good backup with an HTML page

- **Cases:** `recovery-backup-overwritten-by-html`, `clients-backup-replaced-by-html`, found by the independent test of recovery and the independent test of the clients, run by a model.
- **Symptom:** With a proxy's redirect, or an API URL that ends in `/#/`, the command exited with 0 and left HTML.
- **Cause:** Any 2xx body counted as the file, and a fragment swallowed the path.
- **Fix:** `DownloadBackup` verifies the header and the checksum as it copies. The CLI refuses a URL with a query or fragment. A CSV export needs its content type, and a change of membership the status 204.
- **Test:** `TestDownloadAcceptsOnlyACompleteBackup`, `TestPageOfAProxyIsNoSuccess`, `TestAPIURLHasNoQueryOrFragment`.
- **Cost:** One SHA-256 pass in the client.
