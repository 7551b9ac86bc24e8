# A pause of a gateway withdrew its chargers' trust

Found by the simulation, run by a model: seed 460001558 of `TestSiteOCPPSchedules`.

**How it showed.** A site's exposure rose from 12 to 28 A under an offline limit of 15 A. No grant had risen. The site had been paused for 176 s, and then counted an OCPP charger at its hardware maximum.

**Cause.** The owner took the whole time between two statuses for charging without a sample, although the gateway had read nothing meanwhile.

**Fix.** One gap counts for at most the gateway's idle timeout of a minute.

**Test.** `TestPauseOfTheGatewayWithdrawsNoTrust`, and the seed.

**Cost.** None for a gateway that runs.
