# The README's test command failed on two cores

- **Found by** the final check of a fresh clone, run by a model.
- **Symptom:** On two cores, three subtests of `TestVerifiedRuns` failed, two of them with a p99 of 1.1 and 2.4 s against P4's 1 s.
- **Cause:** `go test` ran two packages at once, so the test clusters shared both cores with the simulation. With the race detector, that takes over 2,400 s of CPU.
- **Fix:** The command has `-p 1`. No test or limit changed. `.ci/run` runs most packages in parallel first, and the README's command then finds them in the test cache.
- **Failed attempt:** A run at a raised priority, to measure this on a shared machine. Chromium resets its own priority, so the dashboard's tests starved.
- **Cost:** On a large machine, the README's command takes the sum of the packages' times.
- **Check:** At 19a1dee, each alone on two cores of a busy machine, the end-to-end tests passed in 1,511 s and the simulation in 1,386 s. The other packages had passed on two cores at 4aef58f, two at a time.
