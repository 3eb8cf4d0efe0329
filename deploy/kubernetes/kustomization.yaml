# NOT TRIED on a Kubernetes cluster. See docs/operating/deploy.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [coordinators.yaml, workers/replica-0, workers/replica-1, workers/spare, workers/budget.yaml, gateways.yaml]
configMapGenerator:
  - name: tidewater
    files: [tidewater.toml, audit.logrotate]
    # New settings restart nothing by themselves, since they would restart both replicas at once.
    options: { disableNameSuffixHash: true }
# Change one tag at a time. The first is that of the coordinators and the gateways.
images:
  - { name: tidewater, newName: registry.example.net/tidewater, newTag: 0.1.0 }
  - { name: tidewater-replica-0, newName: registry.example.net/tidewater, newTag: 0.1.0 }
  - { name: tidewater-replica-1, newName: registry.example.net/tidewater, newTag: 0.1.0 }
  - { name: tidewater-spare, newName: registry.example.net/tidewater, newTag: 0.1.0 }
