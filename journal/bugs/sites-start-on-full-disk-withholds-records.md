# A site that started on a full disk never sent its spool

Case: `sites-start-on-full-disk-withholds-records`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** New sessions and events waited for 60 s, and the intact spool of an outage was not sent, also after space had been freed.

**Cause.** The spool opened Pebble for writing in order to read it. That writes a manifest, whose failure stops the engine for good.

**Fix.** The spool is read with `ReadOnly`. The database is opened for writing with the first change, after the check of the free space.

**Test.** `TestStartOnAFullDiskSendsTheSpool`.

**Cost.** A second open of the database. Entries that were sent from a full disk stay there, so another start sends them again, and the store ignores the repetitions.
