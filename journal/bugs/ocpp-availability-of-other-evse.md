# The availability of one EVSE prevented the resume at all others

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-availability-vetoes-other-evse`.
- **How it showed:** A paused vehicle got no remote start after the cap.
- **Cause:** The gateway did not read `evse.id`, and took the call for one to the whole station.
- **Fix:** One function reads the target of the CSMS's calls in both versions.
- **Tests:** `TestAvailabilityOfOneEVSEVetoesOnlyItsOwnResume`.
- **Cost:** None.
