{{- $name := printf "%s-store" .Release.Name }}
{{- $context := dict "root" . "role" "store" "port" 7410 "zones" .Values.zones "numbers" (untilStep 1 (int (add1 .Values.store.replicas)) 1) }}
{{- $peers := include "ampgrant.stores" (dict "root" . "withNames" true) }}
{{- $_ := set $context "arguments" (list "--data-dir=/var/lib/ampgrant/data" "--runtime-dir=/run/ampgrant" (printf "--peers=%s" $peers)) }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # The stores must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "ampgrant.labels" $context | nindent 4 }}
  ports:
    - {name: store, port: 7410}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - apiGroups: [""]
    resources: [secrets]
    verbs: [get, delete]
    resourceNames:
      {{- range $context.numbers }}
      - {{ $name }}-{{ . }}-first-data
      {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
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
      serviceAccountName: {{ $name }}
      initContainers:
        - name: first-data
          {{- include "ampgrant.image" $context | nindent 10 }}
          args:
            - init
            - from-secret
            - $(POD_NAME)-first-data
            - --data-dir=/var/lib/ampgrant/data
          volumeMounts:
            - {name: data, mountPath: /var/lib/ampgrant}
      containers:
        - {{ include "ampgrant.container" $context | indent 10 | trim }}
          volumeMounts:
            - {name: credentials, mountPath: /etc/ampgrant/credentials}
            - {name: data, mountPath: /var/lib/ampgrant}
            - {name: runtime, mountPath: /run/ampgrant}
      volumes:
        - {{ include "ampgrant.credentials" $context | indent 10 | trim }}
        - name: runtime
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.store.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.store.storage }}}
