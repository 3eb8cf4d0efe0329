# A StatefulSet only for its stable names, which workers must know in advance. Coordinators keep nothing on disk.
apiVersion: v1
kind: Service
metadata: { name: coordinator }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: tidewater, role: coordinator }
  ports: [{ name: nodes, port: 7402 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: coordinator }
spec:
  serviceName: coordinator
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: tidewater, role: coordinator }
  template:
    metadata:
      labels: { app: tidewater, role: coordinator }
    spec:
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 7400 }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: tidewater, role: coordinator }
      volumes:
        - { name: settings, configMap: { name: tidewater } }
        - { name: secrets, secret: { secretName: tidewater, defaultMode: 0440 } }
      containers:
        - name: coordinator
          image: tidewater
          args: [coordinator, --config, /settings/tidewater.toml, --json-logs]
          volumeMounts:
            - { name: settings, mountPath: /settings }
            - { name: secrets, mountPath: /secrets }
          envFrom:
            - secretRef: { name: tidewater-store }
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: TIDEWATER_ADVERTISE, value: $(POD).coordinator }
          readinessProbe:
            httpGet: { port: 7502, path: /readyz }
          resources:
            requests: { cpu: 500m, memory: 256Mi }
