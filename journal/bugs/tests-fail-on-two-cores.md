# The README's test command failed on two cores

- **Found by** the final check of a fresh clone, run by a model.
- **Symptom:** On two cores, three subtests of `TestVerifiedRuns` failed, two of them with a p99 of 1.1 and 2.4 s against P4's 1 s.
- **Cause:** `go test` ran two packages at once, so the test clusters shared both cores with the simulation. With the race detector, that takes over 2,400 s of CPU.
- **Fix:** The command has `-p 1`. No test or limit changed. `.ci/run` runs most packages in parallel first, and the README's command then finds them in the test cache.
- **Failed attempt:** A run at a raised priority, to measure this on a shared machine. Chromium resets its own priority, so the dashboard's tests starved.
- **Cost:** On a large machine, the README's command takes the sum of the packages' times.
- **Check:** At 19a1dee, each alone on two cores of a busy machine, the end-to-end tests passed in 1,511 s and the simulation in 1,386 s. The other packages had passed on two cores at 4aef58f, two at a time.

## It failed again with the record store and larger clusters

- **Symptom:** At 1225cb29, on two cores, `bench runs overload` violated P4 with a p99 of 2.9 s. Of the first eight parallel tests to end, two failed because their clusters did not start.
- **Cause:** The race detector in the nodes. With it, `overload` used 1.97 of those cores, and four clusters at once had far less than they needed.
- **Fix:** Below 8 cores the tests build the nodes without it. The test process keeps it, and so do the nodes on larger machines. No workload or limit changed.
- **Wrong guess:** That only `overload` needed this. On two faster cores it even passes with the detector, at 1.5 cores and 221 to 251 ms; without it, at 0.7 to 0.8 cores and 25 to 27 ms.
- **Cost:** On a small machine, only the packages' own tests look for races in the nodes' code.
- **Check:** On two cores the end-to-end tests then passed in 1,450 s, in two runs. 14 were skipped, for lack of a tool or as known faults. The simulation needs about 950 s of CPU.
