# OCPP chargers refuse an added gateway

- **Case:** `tools6-added-gateway-lacks-hosts`, found by the independent test of the operator's tools, run by a model.
- **Symptom:** A gateway that was added by the deployment guide read healthy, but each OCPP charger that dialled it failed with a hostname mismatch. As the only gateway, it left one at 32 A under a cap of 10 A.
- **Cause:** `init renew` and `init rotate` keep a gateway's `--gateway-hosts`, but `init node` gave a new one only those of its own flag, which the guide did not mention.
- **Fix:** Without the flag it gets the hosts of all gateways in the directory, and the command prints them. Their intersection would be empty after one such faulty addition.
- **Test:** `TestAddedGatewayHasTheOtherGatewaysHostsByDefault`, and the case.
- **Cost:** Where each gateway has a name of its own, an added one still needs the flag, and without it gets the others' names.
