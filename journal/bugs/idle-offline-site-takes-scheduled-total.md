# An idle site held all of a scheduled total

- **Found by** the independent test of the fixes of site nodes, run by a model. It was a regression against v0.5.0.
- **How it showed:** A site without vehicles held 120 A of a scheduled total of 120 A, and went offline. All four vehicles of a central depot stopped at the start.
- **Cause:** [An earlier fix](scheduled-total-gives-site-nothing.md) let a site claim its whole offline limit for a distant start, while a central depot claims only its fallbacks.
- **Fix:** A site gets a bounded part. See [offline sites in totals](../offline-sites-in-totals.md#a-sites-part-of-a-distant-start) for the options.
- **Test:** `TestSiteHoldsAnEqualPartOfADistantTotal`, and the script `sites-idle-offline-site-takes-scheduled-total`.
- **Cost:** A busy site that is offline at the start has only its part, even if the other depots are idle. An idle one leaves its part unused: 60 A in the script, against 45 A in v0.5.0.
- **Still open:** The fix changes the division, so it takes effect at version 6. An upgraded store and site show the fault until `cluster finalize`.
