# A reload installed partly copied credentials

- **Case:** `edges-reload-installs-incomplete-credentials`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** After an interrupted copy, a gateway closed its chargers' connections or failed all OCPP handshakes, and an api node served a chain without its intermediate. Both stayed ready.
- **Cause:** `pem.Decode` and `tls.X509KeyPair` skip a block that has no end. `gateway.crt` is optional, for credentials of the first release.
- **Fix:** A list of CAs or a chain with an incomplete block is invalid, and so is a reload that loses `gateway.crt`. The node keeps its earlier files and raises `AmpgrantCertificateReloadFailed`.
- **Test:** `TestReloadRefusesPartlyCopiedFiles`.
- **Cost and limit:** A node no longer starts with such a file. A file that ends exactly between two blocks is valid PEM, and cannot be told from a shorter list.
