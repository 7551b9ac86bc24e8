# The example configuration of Prometheus had three of six gateways

Found by the independent test of the operator's tools, run by a model.

**How it showed.** With the deployment guide's cluster, no alert saw half of the gateways.

**Cause.** The guide grew to six gateways, and nothing tied the file to it.

**Fix.** The file lists all six.

**Test.** `TestPrometheusScrapesEveryNodeOfTheDeploymentGuide`.

**Cost.** None.
