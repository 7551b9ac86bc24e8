{{/* Most templates take a dict with "root", the chart's context, and "role". A node's name is that of its pod. */}}

{{- define "ampgrant.labels" -}}
app.kubernetes.io/name: ampgrant
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The stores' addresses with commas, and with "withNames" as NAME=ADDRESS. */}}
{{- define "ampgrant.stores" -}}
{{- $entries := list }}
{{- range untilStep 1 (int (add1 .root.Values.store.replicas)) 1 }}
{{- $name := printf "%s-store-%d" $.root.Release.Name . }}
{{- $address := printf "%s.%s-store.%s.svc:7410" $name $.root.Release.Name $.root.Release.Namespace }}
{{- $entries = append $entries (ternary (printf "%s=%s" $name $address) $address (hasKey $ "withNames")) }}
{{- end }}
{{- join "," $entries }}
{{- end }}

{{/* The start of a StatefulSet's spec. "numbers" has the ordinals of its pods. */}}
{{- define "ampgrant.statefulSet" -}}
serviceName: {{ .root.Release.Name }}-{{ .role }}
replicas: {{ len .numbers }}
ordinals: {start: {{ first .numbers }}}
# No store is ready until all of them run, and no other node before the stores.
podManagementPolicy: Parallel
# A restarted node catches up, and gets its depots or chargers back, before the next one stops.
minReadySeconds: 15
{{- end }}

{{/* The fields of a pod's spec that all roles share. */}}
{{- define "ampgrant.pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions:
            - {key: topology.kubernetes.io/zone, operator: In, values: {{ toJson .zones }}}
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "ampgrant.labels" . | nindent 12 }}
{{- end }}

{{/* Stores wait for a lost zone, because a majority in one of the others would fail with it. Stateless roles move. */}}
{{- define "ampgrant.spread" -}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    {{- if eq .role "store" }}
    minDomains: 3
    {{- else }}
    nodeTaintsPolicy: Honor
    {{- end }}
    labelSelector:
      matchLabels: {{- include "ampgrant.labels" . | nindent 8 }}
{{- end }}

{{- define "ampgrant.image" -}}
image: {{ quote .root.Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
{{- end }}

{{/* A node's container without its volumeMounts. "port" is the role's, and the monitoring port follows it. */}}
{{- define "ampgrant.container" -}}
{{- $values := get .root.Values .role -}}
name: {{ .role }}
{{ include "ampgrant.image" . }}
args:
  - {{ .role }}
  - --credentials=/etc/ampgrant/credentials/$(POD_NAME)
  - --listen=:{{ .port }}
  - --metrics-listen=:{{ add1 .port }}
  {{- range concat .arguments $values.extraArgs }}
  - {{ quote . }}
  {{- end }}
ports:
  - {name: {{ .role }}, containerPort: {{ .port }}}
  - {name: metrics, containerPort: {{ add1 .port }}}
resources: {{ toJson $values.resources }}
readinessProbe:
  httpGet: {path: /readyz, port: metrics}
  periodSeconds: 2
livenessProbe:
  httpGet: {path: /healthz, port: metrics}
  timeoutSeconds: 5
  failureThreshold: 6
{{- end }}

{{/* A volume with a directory for each pod of a StatefulSet. A subPath would miss renewed credentials. */}}
{{- define "ampgrant.credentials" -}}
{{- $files := dict "store" (list "gateway-ca.crt" "gateway-ca.key") "gateway" (list "gateway.crt" "gateway.key" "ticket-secret.key") -}}
{{- /* These exist only during a rotation of the CAs. */ -}}
{{- $rotationFiles := list "previous-node.crt" "previous-node.key" "previous-charger-ca.crt" "next-gateway-ca.crt" "next-gateway-ca.key" -}}
name: credentials
projected:
  defaultMode: 0440
  sources:
    {{- range .numbers }}
    {{- $name := printf "%s-%s-%d" $.root.Release.Name $.role . }}
    - secret:
        name: {{ $name }}
        items:
          {{- range concat (list "node.crt" "node.key" "node-ca.crt" "charger-ca.crt") (get $files $.role | default list) }}
          - {key: {{ . }}, path: {{ $name }}/{{ . }}}
          {{- end }}
    - secret:
        name: {{ $name }}
        optional: true
        items:
          {{- range $rotationFiles }}
          - {key: {{ . }}, path: {{ $name }}/{{ . }}}
          {{- end }}
    {{- end }}
{{- end }}
