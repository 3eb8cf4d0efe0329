# NOT TRIED on a Kubernetes cluster. See ../README.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [coordinators.yaml, workers/replica-0, workers/replica-1, workers/spare, gateways.yaml]
configMapGenerator:
  - name: tidewater
    files: [tidewater.toml]
images:
  - name: tidewater
    newName: registry.example.net/tidewater
    newTag: 0.1.0
