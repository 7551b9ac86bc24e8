{{- $context := dict "root" . "role" "controller" "port" 7420 "zones" .Values.zones "numbers" (untilStep 1 (int (add1 .Values.controller.replicas)) 1) }}
{{- $_ := set $context "arguments" (list (printf "--stores=%s" (include "ampgrant.stores" $context)) "--advertise=[$(POD_IP)]:7420") }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-controller
spec:
  {{- include "ampgrant.statefulSet" $context | nindent 2 }}
  selector:
    matchLabels: {{- include "ampgrant.labels" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "ampgrant.labels" $context | nindent 8 }}
    spec:
      {{- include "ampgrant.pod" $context | nindent 6 }}
      {{- include "ampgrant.spread" $context | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - {{ include "ampgrant.container" $context | indent 10 | trim }}
          volumeMounts:
            - {name: credentials, mountPath: /etc/ampgrant/credentials}
      volumes:
        - {{ include "ampgrant.credentials" $context | indent 10 | trim }}
