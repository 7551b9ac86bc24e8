{{- range $role := list "store" "controller" "gateway" "api" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "ampgrant.labels" (dict "root" $ "role" $role) | nindent 6 }}
{{- end }}
