# Status did not show a CSMS that refuses a charger

- **Found by** the independent test of connectors and credentials, run by a model. Cases: `edges-csms-refusal-is-invisible`.
- **How it showed:** After 12 answers with 401, status had no notice although nothing was relayed.
- **Cause:** Only a refused version reached the session.
- **Fix:** An HTTP status below 500, an invalid certificate or a TLS alert is now the charger's fault in status, until a connection opens.
- **Tests:** `TestOnlyALastingFailureOfTheHandshakeIsARefusal`.
- **Cost:** None.
