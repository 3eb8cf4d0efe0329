# A StatefulSet, since workers must know the coordinators' names in advance, and each keeps a copy of the log.
apiVersion: v1
kind: Service
metadata: { name: coordinator }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: tidewater, role: coordinator }
  ports: [{ name: nodes, port: 7402 }]
---
# Writes pause while three coordinators are away, so this leaves room for one failure more.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: coordinator }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tidewater, role: coordinator }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: coordinator }
spec:
  serviceName: coordinator
  replicas: 5
  podManagementPolicy: Parallel
  # Every write waits for a sync on three of these disks, so choose a class of SSDs.
  volumeClaimTemplates:
    - metadata: { name: disk }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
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
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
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
            - { name: disk, mountPath: /var/lib/tidewater }
          envFrom:
            - secretRef: { name: tidewater-store }
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: TIDEWATER_ADVERTISE, value: $(POD).coordinator }
          readinessProbe:
            httpGet: { port: 7502, path: /readyz }
          resources:
            requests: { cpu: "1", memory: 512Mi }
