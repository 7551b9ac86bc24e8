# Renaming a metered circuit stops the vehicles that rest on its reading

Case: `topology-rename-of-metered-circuit-stops-vehicle`, which is open. Found by the independent test of the fixes, run by a model.

**How it shows.** A circuit of 60 A has `max_base_load_amps` 40, a reading of 4 A and four vehicles. It gets a new id, and one vehicle stops for its `min_pause_seconds`. `topology diff` announces that.

**Cause.** The reading is not valid under the new id, so the owner falls to the worst-case shares at once.

**Fix to try.** Keep the reading's validity in an edit that only renames.
