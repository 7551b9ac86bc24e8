# An edit onto the wrong circuit or phase needs no confirmation (open)

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** The charger drains, and then no longer counts on the fuse to which it is wired. A depot that returns with only new ids likewise loses its base load unasked.
- **Cause:** Nothing reports the wiring, so the request equals that of a real move or a new site.
- **Fix:** None can tell them apart. Requiring `--allow-loosening` for every move was [rejected](../unsafe-edits.md) and not built: moves are a daily task, and the flag confirms every other reason of its write too.
- **Test:** `TestEditOntoTheWrongCircuitOrPhaseNeedsAConfirmation` is expected to fail.
