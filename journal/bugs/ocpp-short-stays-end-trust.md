# Short stays cost a conforming OCPP station its trust

Case: `ocpp-short-stays-end-trust`, which is open. Found by the independent test of the fixes, run by a model.

**How it shows.** A station samples every 60 s of a transaction. Five vehicles stay for 40 s each, and its limit changes near the end of each stay. It loses its trust, and its neighbour falls from 32 A to 7 A.

**Cause.** The owner's `checkSampleInterval` adds up the time without a sample across transactions. The gateway's `getUnsampledDuration` restarts with each, so it never triggers a sample.

**Fix to try.** Let the gateway trigger one after 70 s of charging in total. That needs a duration that outlasts transactions, and a sweep, because the added calls can delay cuts. It was not attempted.

**Not taken.** Restarting the owner's count with each transaction. A charger without samples could then ignore its limits unnoticed through any number of short ones.
