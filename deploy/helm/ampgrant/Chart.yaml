apiVersion: v2
name: ampgrant
description: The power control plane for EV chargers, in three zones
version: 0.1.0
# StatefulSets count their pods from 1.
kubeVersion: ">=1.31.0-0"
