# Workers that stand by for either replica. Keep as many as one Kubernetes node holds.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../base]
nameSuffix: -spare
labels: [{ pairs: { set: spare }, includeSelectors: true }]
replicas: [{ name: worker, count: 4 }]
images: [{ name: tidewater, newName: tidewater-spare }]
patches:
  - target: { kind: Deployment }
    patch: |
      - { op: add, path: /spec/template/spec/containers/0/env/-, value: { name: TIDEWATER_SPARE, value: "true" } }
