# A repeated `init renew` names a key that was never in use

- **Case:** `recovery-repeated-renewal-names-wrong-key`, found by the independent test of the recovery tools, run by a model.
- **Symptom:** After a renewal had failed on a full disk, its repetition told the admin to revoke the key of the failed run. The leaked key stayed valid.
- **Cause:** The command took the certificate in its output directory for the one in use. It cannot know which was installed.
- **Fix:** It prints a revocation for every key that the node has had, from the `replaced-ID.crt` files that each renewal writes first.
- **Test:** `TestRepeatedRenewalNamesEveryReplacedKey`.
- **Cost:** The list repeats keys that are already revoked. Revoking them again changes nothing.
