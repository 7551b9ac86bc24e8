{{- /* A pod cannot learn its zone, which a gateway must know. So each gateway is pinned to one, in a StatefulSet of its own. */}}
{{- range $index := until (int .Values.gateway.replicas) }}
{{- $values := $.Values.gateway }}
{{- $zone := index $.Values.zones (mod $index 3) }}
{{- $name := printf "%s-gateway-%d" $.Release.Name (add1 $index) }}
{{- $context := dict "root" $ "role" "gateway" "port" 7430 "zones" (list $zone) "numbers" (list (add1 $index)) }}
{{- $arguments := list (printf "--stores=%s" (include "ampgrant.stores" $context)) (printf "--failure-domain=%s" $zone) }}
{{- $_ := set $context "arguments" (ternary (append $arguments "--ocpp-listen=:7440") $arguments $values.ocpp) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  annotations: {{ toJson $values.service.annotations }}
spec:
  type: {{ $values.service.type }}
  {{- if ne $values.service.type "ClusterIP" }}
  # A gateway limits handshakes by the charger's address, and no other machine's failure must end its connections.
  externalTrafficPolicy: Local
  {{- end }}
  # A gateway keeps relaying while the store has no quorum.
  publishNotReadyAddresses: true
  selector:
    ampgrant/node: {{ $name }}
  ports:
    - {name: native, port: 7430}
    - {name: standby, port: 7430, protocol: UDP}
    {{- if $values.ocpp }}
    - {name: ocpp, port: 7440}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  # An upgrade would otherwise restart all gateways at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      ampgrant/node: {{ $name }}
  template:
    metadata:
      labels: {{- include "ampgrant.labels" $context | nindent 8 }}
        ampgrant/node: {{ $name }}
    spec:
      {{- include "ampgrant.pod" $context | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - {{ include "ampgrant.container" $context | replace "$(POD_NAME)" $name | indent 10 | trim }}
          volumeMounts:
            - {name: credentials, mountPath: /etc/ampgrant/credentials}
            {{- if $values.extraSecret }}
            - {name: extra, mountPath: /etc/ampgrant/extra}
            {{- end }}
      volumes:
        - {{ include "ampgrant.credentials" $context | indent 10 | trim }}
        {{- with $values.extraSecret }}
        - name: extra
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
{{- end }}
