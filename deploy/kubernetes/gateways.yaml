# A StatefulSet only so that each gateway's audit log outlives its pod.
apiVersion: v1
kind: Service
metadata: { name: gateway }
spec:
  selector: { app: tidewater, role: gateway }
  ports: [{ name: https, port: 7400 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: gateway }
spec:
  serviceName: gateway
  replicas: 2
  podManagementPolicy: Parallel
  volumeClaimTemplates:
    - metadata: { name: disk }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
  selector:
    matchLabels: { app: tidewater, role: gateway }
  template:
    metadata:
      labels: { app: tidewater, role: gateway }
    spec:
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 7400 }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: tidewater, role: gateway }
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tidewater, role: gateway }
      volumes:
        - { name: settings, configMap: { name: tidewater } }
        - { name: secrets, secret: { secretName: tidewater, defaultMode: 0440 } }
      containers:
        - name: gateway
          image: tidewater
          args: [gateway, --config, /settings/tidewater.toml, --json-logs]
          volumeMounts:
            - { name: settings, mountPath: /settings }
            - { name: secrets, mountPath: /secrets }
            - { name: disk, mountPath: /var/lib/tidewater }
          envFrom:
            - secretRef: { name: tidewater-store }
          livenessProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /healthz }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 7400, path: /readyz }
          resources:
            requests: { cpu: "2", memory: 1Gi }
        - name: audit-rotation
          image: tidewater
          command: [sh, -c, "trap exit TERM; while :; do logrotate --state /dev/null /settings/audit.logrotate; sleep 60 & wait; done"]
          volumeMounts:
            - { name: settings, mountPath: /settings }
            - { name: disk, mountPath: /var/lib/tidewater }
          resources:
            requests: { cpu: 10m, memory: 16Mi }
