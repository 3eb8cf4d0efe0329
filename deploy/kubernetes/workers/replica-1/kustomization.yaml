# The workers of replica 1.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../base]
nameSuffix: -replica-1
labels: [{ pairs: { set: replica-1 }, includeSelectors: true }]
images: [{ name: tidewater, newName: tidewater-replica-1 }]
patches:
  - target: { kind: Deployment }
    patch: |
      - { op: add, path: /spec/template/spec/containers/0/env/-, value: { name: TIDEWATER_REPLICA, value: "1" } }
