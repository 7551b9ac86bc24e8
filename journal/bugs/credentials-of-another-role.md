# An api node with a gateway's credentials was ready

- **Case:** `edges-api-with-gateway-credentials-is-ready`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** `/readyz` passed, and every request got 503.
- **Cause:** A node checked the name in its certificate, but not the role. The store accepted its heartbeats as a gateway's, and refused its other calls.
- **Fix:** Each of the four commands exits at its start unless the certificate has its role.
- **Test:** `TestStartRefusesBadOptions`.
- **Cost:** None.
