# A refused standby session was not replaced for 6 hours

- **Found by** an independent test, run by a model, as a lead from reading the code.
- **How it showed:** In a unit test, a charger whose session was refused while its connection lasted requested no other. That takes a key that is reinstated, or an id that is added again, between two gateways' checks.
- **Cause:** A refusal discards the ticket, and only a new connection or the periodic refresh brought another.
- **Fix:** The reference firmware repeats its `Hello` a minute after a refusal.
- **Tests:** `TestRefusedSessionIsReplacedIfTheConnectionLasts`.
- **Cost:** None. A charger that stays refused loses its connection too.
