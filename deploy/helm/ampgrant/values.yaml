# docs/kubernetes.md explains these values.

# Required: the image that scripts/release.sh builds, in your registry.
image: ""
imagePullSecrets: []
# Required: three values of the nodes' label topology.kubernetes.io/zone.
zones: []

store:
  # The count that "ampgrant init" was given. It cannot change.
  replicas: 5
  storage: 32Gi
  # Empty for the default class. It should have volumeBindingMode: WaitForFirstConsumer.
  storageClassName: ""
  resources:
    requests: {cpu: "2", memory: 4Gi}
  extraArgs: []

controller:
  replicas: 3
  resources:
    requests: {cpu: "4", memory: 2Gi}
  extraArgs: []

gateway:
  # They are assigned to the zones in turn.
  replicas: 6
  # Opens port 7440 for OCPP chargers.
  ocpp: false
  # A secret whose files appear in /etc/ampgrant/extra, for extraArgs such as --csms-passwords.
  extraSecret: ""
  # Each gateway has a service of its own, because a charger needs the address of each.
  service: {type: LoadBalancer, annotations: {}}
  resources:
    requests: {cpu: "4", memory: 2Gi}
  extraArgs: []

api:
  replicas: 2
  # A secret of the type kubernetes.io/tls. Empty for RELEASE-https.
  tlsSecret: ""
  extraSecret: ""
  service: {type: ClusterIP, annotations: {}}
  resources:
    requests: {cpu: "2", memory: 6Gi}
  extraArgs: []
