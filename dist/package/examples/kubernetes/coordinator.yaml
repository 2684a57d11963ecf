apiVersion: apps/v1
kind: Deployment
metadata:
  name: bullpen-coordinator
spec:
  replicas: 2
  selector:
    matchLabels: {app: bullpen-coordinator}
  template:
    metadata:
      labels: {app: bullpen-coordinator}
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: bullpen-coordinator}
      containers:
        - name: bullpen
          args: [coordinator]
          env:
            - {name: BULLPEN_JAVA_OPTIONS, value: "-XX:MaxRAMPercentage=50"}
          resources:
            requests: {cpu: "1"}
            limits: {memory: 4Gi}
          # /ready succeeds only on the leader, so it would keep a rollout from passing a standby.
          readinessProbe: &health
            httpGet: {scheme: HTTPS, path: /health, port: 7401}
            timeoutSeconds: 5
          livenessProbe: *health
          startupProbe:
            <<: *health
            periodSeconds: 2
            failureThreshold: 60
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: bullpen-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: bullpen-coordinator}
---
apiVersion: v1
kind: Service
metadata:
  name: bullpen-sql
spec:
  selector: {app: bullpen-coordinator}
  ports:
    - {name: sql, port: 7400}
