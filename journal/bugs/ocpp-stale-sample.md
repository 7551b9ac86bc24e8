# Samples of different times passed for an overdraw

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-stale-sample-false-overdraw`.
- **How it showed:** A station that moved 16 A from a full vehicle to the other was stopped until an admin's reset.
- **Cause:** One connector's new sample was added to the other's old one.
- **Fix:** The sum is taken at the oldest sample. Every other connector counts with the lowest of its samples before and after it, and with 0 A if its state has changed.
- **Tests:** `TestSamplesOfDifferentTimesShowOnlyARealOverdraw`.
- **Attempts and what remains:** Adding only simultaneous samples was rejected, because it would hide a station that gives its whole limit to each connector.
- **Cost:** An overdraw at several connectors is found up to one sample later.
