# A large fleet's claims outlasted a gateway's stream timeout

- **Found by:** an independent test of large fleets, run by a model, as a lead.
- **How it showed:** With 60,000 chargers and a link of 4 Mbit/s, a restarted gateway had 20 stream timeouts before it recovered.
- **Cause:** All claims went in one message, which had to arrive within 2.5 s.
- **Fix:** A message ends with the claim that takes it past 64 KiB. Frames still follow the claims.
- **Test:** `TestClaimsOfALargeFleetTakeSeveralMessages`. The run on a slow link was not repeated.
- **Cost:** None measured.
