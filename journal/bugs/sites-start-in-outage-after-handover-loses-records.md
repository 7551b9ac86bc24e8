# A site that started in an outage lost its records if a controller had served its depot meanwhile

Found by the independent test of operations, run by a model.

**How it showed.** Without session ids, 80 of 122 Wh were missing and a finished session was overwritten. All plug events of the outage became one `gap`.

**Cause.** The site continues its last epoch, which is below the controller's. The store ordered by epochs alone, although these records were the newest.

**Fix.** Such reports have `is_observed`, and count where they are later than the stored reading or state. Other late reports are not ordered by date, because an owner that was frozen dates an old `Status` by its arrival.

**Test.** `TestObservedSessionsFollowThoseOfALaterOwner`, `TestObservedStatesAreOrderedByTheirTime`, and the case of this name.

**Cost.** It relies on the site's clock. If the controller reports again before the spool arrives, sessions without an id are missing, and the next has `has_gap`.
