# A controller that lacked CPU kept its depots

- **Found by** a benchmark with 600,000 chargers, run by a model. Case: `load-slow-controller-keeps-its-depots`.
- **How it showed:** A controller lost 4.5 of its 8 cores to steal, and kept a quarter of the work while three machines were over half idle.
- **Cause:** It answered its heartbeats in time, and the balancing gave each controller an equal part.
- **Fix:** Each controller has a share, which the leader lowers while it lacks CPU. [The account](../slow-controllers.md) has the options and the figures.
- **Tests:** That case, and `TestControllerThatLosesHalfOfItsCPUIsRelievedInOneStepUntilItHasItAgain`.
