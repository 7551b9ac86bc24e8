# A site's restart in an unconfirmed restore held its depot for ever

- **Case:** `sites-restart-in-restore-blocks-ocpp-chargers`
- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** A site node was restarted between a restore and its confirmation. Its depot stayed held, its connected OCPP chargers were listed as silent, and their stops got no result.
- **Cause:** The end of the delegation made each record an estimate again, and only an accepted grant ends that. The new owner knew no limit, so it could grant only 0 A (S15), and held that stop back.
  The hold thus waited for a grant, and the grant for the end of the hold.
- **Fix:** The restore withdraws each OCPP setup, so a stored setup proves an answer since then. From version 6 it is such evidence for a responsive charger that is not draining.
- **Not chosen:** Sending 0 A would also have ended the hold, and stopped every vehicle.
- **Still open:** Until the depot is released, these chargers get no grant.
- **Tests:** That case, and `TestOCPPChargerThatHasHadASetupSinceTheRestoreHoldsNoDepot`.
- **Cost:** None known.
