# Workers need no identity and no lasting disk: all that they hold can be rebuilt. The folders beside this
# one make a set of them for each of Tidewater's replicas, and one of spares. Keep `workers` in tidewater.toml equal to
# the number of pods here.
apiVersion: apps/v1
kind: Deployment
metadata: { name: worker }
spec:
  replicas: 8
  # The workers of an epoch all run one build, and each restart costs a recovery.
  strategy: { type: Recreate }
  selector:
    matchLabels: { app: tidewater, role: worker }
  template:
    metadata:
      labels: { app: tidewater, role: worker }
    spec:
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 7400 }
      # A machine works for one set, so that its loss harms only one replica.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                # Not matchLabels, to which Kustomize would add this very set.
                matchExpressions:
                  - { key: app, operator: In, values: [tidewater] }
                  - { key: role, operator: In, values: [worker] }
              mismatchLabelKeys: [set]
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
            - { name: TIDEWATER_THREADS, valueFrom: { resourceFieldRef: { resource: requests.cpu } } }
          readinessProbe:
            httpGet: { port: 7510, path: /readyz }
          # No CPU limit: every superstep would wait for whichever worker is being throttled.
          resources:
            requests: { cpu: "1", memory: 4Gi }
            limits: { memory: 4Gi }
