# Workers need no identity and no lasting disk: all that they hold can be rebuilt. Keep `workers` in
# tidewater.toml equal to the replicas.
apiVersion: apps/v1
kind: Deployment
metadata: { name: worker }
spec:
  replicas: 8
  selector:
    matchLabels: { app: tidewater, role: worker }
  template:
    metadata:
      labels: { app: tidewater, role: worker }
    spec:
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 7400 }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tidewater, role: worker }
      volumes:
        - { name: settings, configMap: { name: tidewater } }
        - { name: secrets, secret: { secretName: tidewater, defaultMode: 0440 } }
        - { name: disk, emptyDir: {} }
      containers:
        - name: worker
          image: tidewater
          args: [worker, --config, /settings/tidewater.toml, --json-logs]
          volumeMounts:
            - { name: settings, mountPath: /settings }
            - { name: secrets, mountPath: /secrets }
            - { name: disk, mountPath: /var/lib/tidewater }
          envFrom:
            - secretRef: { name: tidewater-store }
          env:
            - { name: TIDEWATER_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: TIDEWATER_ADVERTISE, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: TIDEWATER_MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          # No CPU limit: every superstep would wait for whichever worker is being throttled.
          resources:
            requests: { cpu: "1", memory: 4Gi }
            limits: { memory: 4Gi }
