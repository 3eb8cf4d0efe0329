# The workers of replica 0.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../base]
nameSuffix: -replica-0
labels: [{ pairs: { set: replica-0 }, includeSelectors: true }]
images: [{ name: tidewater, newName: tidewater-replica-0 }]
patches:
  - target: { kind: Deployment }
    patch: |
      - { op: add, path: /spec/template/spec/containers/0/env/-, value: { name: TIDEWATER_REPLICA, value: "0" } }
