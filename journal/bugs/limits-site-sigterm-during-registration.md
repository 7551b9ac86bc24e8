# SIGTERM during a site's registration left its depot without an owner

Case: `limits-site-sigterm-during-registration`. [The account of the other race](limits-site-sigterm-leaves-delegation-open.md) covers this one.
