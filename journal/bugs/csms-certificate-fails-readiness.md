# An expired certificate for the CSMS made every gateway unready

- **Found by** an independent test, run by a model, as a lead.
- **How it showed:** `/readyz` failed. Gateways share that certificate, so a load balancer would have removed them all, also for native chargers.
- **Cause:** Every watched certificate counted for readiness, although a gateway limits its chargers without the CSMS.
- **Fix:** This one only exports its expiry, on which the alerts fire.
- **Tests:** `TestExpiredCertificateForTheCSMSLeavesTheGatewayReady`.
- **Cost:** None.
