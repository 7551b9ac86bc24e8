# An invalid line in `--csms-passwords` discards a change silently

- **Case:** `edges-csms-password-reload-fails-silently`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** With a space in one password, the gateway went on sending another charger's old password, and logged nothing.
- **Cause:** The line counted as invalid. Its error was returned only once, to a caller that dropped it.
- **Fix:** A password at the CSMS is the rest of its line. Both password files are polled like certificates, so an invalid one is logged each minute and raises `AmpgrantCertificateReloadFailed`.
- **Tests:** `TestPlainPasswordMayHaveSpaces`, `TestInvalidLineIsReportedUntilItIsCorrected`, `TestInvalidPasswordFilesAreExportedWithoutAnyLogin`.
- **Rejected:** Using the valid lines of an invalid file. A truncated copy would lock out all chargers after the cut.
- **Cost:** Two `stat` calls a second for each file.
