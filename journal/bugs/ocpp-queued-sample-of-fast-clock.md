# A queued sample of a clock that was ahead passed for an overdraw

- **Found by** a sweep of the simulation, as `913000177@TestOCPPSchedules`.
- **How it showed:** A charger's clock was stuck 27 s ahead. A sample of 16 A waited 22 s in its queue while it was cut to 0 A, and cost it its trust.
- **Cause:** A timestamp within 10 s of the present counted as right before the clock's known offset was tried.
- **Fix:** That offset applies first, unless it may be a time zone, the clock may have been set since its reading, or two later messages show that the timestamps are right.
- **Test:** `TestQueuedSampleOfAClockThatIsAheadIsNotTakenForALiveOne`. The seed failed at 3910687e and passed there with the offset applied first. It was not run on real processes.
- **Cost:** A model whose readings are ahead and whose timestamps are right has no usable sample until its second message.
