# One budget for all workers, so that draining two nodes at once cannot end both replicas' epochs together.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: worker }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tidewater, role: worker }
