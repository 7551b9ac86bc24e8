{{- $context := dict "root" . "role" "api" "port" 7400 "zones" .Values.zones "numbers" (untilStep 1 (int (add1 .Values.api.replicas)) 1) }}
{{- $stores := printf "--stores=%s" (include "ampgrant.stores" $context) }}
{{- $_ := set $context "arguments" (list $stores "--tls-cert=/etc/ampgrant/https/tls.crt" "--tls-key=/etc/ampgrant/https/tls.key") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-api
  annotations: {{ toJson .Values.api.service.annotations }}
spec:
  type: {{ .Values.api.service.type }}
  selector: {{- include "ampgrant.labels" $context | nindent 4 }}
  ports:
    - {name: https, port: 7400}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-api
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
            - {name: https, mountPath: /etc/ampgrant/https}
            {{- if .Values.api.extraSecret }}
            - {name: extra, mountPath: /etc/ampgrant/extra}
            {{- end }}
      volumes:
        - {{ include "ampgrant.credentials" $context | indent 10 | trim }}
        - name: https
          secret: {secretName: {{ .Values.api.tlsSecret | default (printf "%s-https" .Release.Name) | quote }}, defaultMode: 0440}
        {{- with .Values.api.extraSecret }}
        - name: extra
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
