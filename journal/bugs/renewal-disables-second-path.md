# Renewing one gateway disabled every charger's second path for 6 hours

- **Found by** the independent test of recovery, run by a model. Cases: `recovery-renewal-disables-second-path`.
- **How it showed:** After a renewal, a restart and a frozen gateway, 13 of 90 safety cuts took up to 7 s.
- **Cause:** A renewal or rotation replaces the ticket secret of all gateways. They dropped requests with old tickets, and a charger asks for a new one only every 6 hours.
- **Fix:** After the secret has changed, a gateway sends a new `Welcome` on each connection that has had one. In the case, the last cut now takes 0.06 s.
- **Tests:** `TestNewTicketSecretReplacesTheTicketsOfConnectedChargers`.
- **Not chosen:** Accepting the previous secret for a while would defeat the renewal after a leak. A repeated `Hello` after unanswered requests would need new firmware.
- **Cost:** One frame for each charger, paced at 5,000 a second.
