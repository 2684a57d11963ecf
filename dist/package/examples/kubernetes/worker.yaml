apiVersion: apps/v1
kind: Deployment
metadata:
  name: bullpen-worker
spec:
  replicas: 2
  selector:
    matchLabels: {app: bullpen-worker}
  template:
    metadata:
      labels: {app: bullpen-worker}
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: bullpen-worker}
      containers:
        - name: bullpen
          args: [worker, --threads=4, --ready-file=/tmp/ready]
          # The heap and the state take up to four fifths of the memory. A CPU limit would pause every task of a dataflow when one is throttled.
          resources:
            requests: {cpu: "4", ephemeral-storage: 20Gi}
            limits: {memory: 12Gi}
          startupProbe:
            tcpSocket: {port: 7402}
            periodSeconds: 2
            failureThreshold: 60
          readinessProbe:
            exec: {command: [test, -f, /tmp/ready]}
          livenessProbe:
            tcpSocket: {port: 7402}
            timeoutSeconds: 5
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: bullpen-worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: bullpen-worker}
