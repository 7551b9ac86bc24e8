# A moved charger lost its spooled sessions

Case: `sites-moved-charger-loses-spooled-sessions`. [The account of late sessions](sites-late-spool-drops-sessions.md) covers it.
