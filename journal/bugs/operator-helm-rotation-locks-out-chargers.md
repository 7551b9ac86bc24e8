# With the Helm chart, a CA rotation locked out native chargers

Case: `operator-helm-rotation-locks-out-chargers`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** After `init rotate issue`, a charger with the old CA file failed its next full handshake, and the metric for such chargers read 0.

**Cause.** The chart projected a fixed list of files, without those that exist only during a rotation.

**Fix.** A second, optional source projects them. The renewal command in the guide now names a node, without which it exited with 2.

**Test.** `TestHelmChartMountsEveryFileThatANodeCanHave` compares the chart with `listKnownFiles`. No kubelet has mounted the volume.

**Cost.** None.
