# `rule set` of the first release drops a cap in watts

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** That CLI replaced a rule with `max_watts` without showing the loss or asking for `--loosen-safety`.
- **Cause:** The guard against earlier Go clients covered batches only.
- **Fix:** It now covers the `PUT` of one rule too.
- **Test:** `TestPutOfAnEarlierGoClientDropsNoCapInWatts`.
- **Cost:** The second release's `rule set`, and Go programs that look the same, need a reason or `allow_loosening=true` to remove such a field.

A program that sets its own `User-Agent` is recognized by the form of the keys that the Go client generates (`TestEarlierGoClientWithItsOwnUserAgentIsRecognizedByItsKey`).

No fix is possible for one that also sets its own keys, or for a client in another language that drops unknown fields. Its request equals, byte for byte, that of a
program which means to remove the field, and `PUT` promises the latter a replacement. To keep the omitted fields would leave such a program's cap in force without an error.
`TestEarlierClientWithItsOwnUserAgentDropsNoCapInWatts` is expected to fail.

## A write without a version

An earlier Go client that reads a rule and writes it back without `If-Match` drops the fields too. One attempt extended the guard to such writes, by removing its
condition on the version. That refused the lossy write, and broke two promises, which `TestUnconditionalPutReplacesACapInWattsAndCanBeRepeated` now checks:

- A safety token's replacement of a cap in watts by one of 0 A got 409. The second release's client sends the same bytes for that as the first one's for a lossy write, so no narrower guard tells them apart.
- The repeat of a saved write got 409 instead of its version, once the rule had gained `max_watts`.

The attempt was dropped, since a refused safety cut is worse. `TestEarlierClientWithoutAVersionDropsNoCapInWatts` is expected to fail.

v0.5.0 replaced the guess: see [client schemas](../client-schemas.md).
