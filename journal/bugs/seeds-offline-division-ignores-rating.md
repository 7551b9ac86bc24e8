# One vehicle took its neighbour's fallback below `max_overload_seconds`

Case: `seeds-offline-division-ignores-rating`. Found by a sweep of the simulation, run by a model. [The account of that overload](lease-overload-without-trust.md#fallbacks-below-such-a-circuit) covers it.
