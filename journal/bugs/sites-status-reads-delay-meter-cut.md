# Status reads blocked the grid readings of a site's depot

- **Case:** `sites-status-reads-delay-meter-cut`
- **Found by:** an independent test of site nodes, run by a model.
- **How it showed:** While a viewer polled on 16 connections, readings got 503, and a rise was cut only after 6 s.
- **Cause:** The query for a reading shared one stream with large answers. Between zones, the connection from an api node to a controller had the same fault.
- **Fix:** Those queries have their own stream and connection. The case now takes 0.06 s. [The account](../early-updates.md) has the other options.
- **Tests:** `TestOnlyUrgentQueriesShareTheStreamOfASitesReports`
- **Cost:** One more connection from each site to each store, and from each api node to each controller.
