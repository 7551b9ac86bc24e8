# A depot write of an earlier release gets 409 when it is repeated after the upgrade

- **Found by:** the tests of [released data](../released-data.md) for f5d0639, and a model's review of [the voltage fix](stated-default-voltage.md) for cd1c64c.
- **Symptom:** "was used for a different request", although the same request was saved.
- **Cause:** The body hash covers the encoded change. That gained a field in fbd6c88, and a stated `voltage` of 230 in this release.
- **Fix:** The leader also hashes the forms of those releases. A record from before version 4 may match any of them.
- **Test:** `TestDepotWriteOfAnEarlierReleaseIsRecognized`. `TestReleasedDataOpensWhole` no longer pins the 409.
- **Cost:** Up to two more encodings of a keyed depot write, outside the state machine.
