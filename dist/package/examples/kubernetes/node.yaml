# What coordinators and workers have in common.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: node
spec:
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  # A rollout does not wait for an old pod to exit. This is no less than the grace period, so only one stops at a time.
  minReadySeconds: 30
  template:
    spec:
      # On SIGTERM a worker hands over its tasks for up to 25 seconds.
      terminationGracePeriodSeconds: 30
      # The service bullpen-sql would otherwise set BULLPEN_SQL_PORT to a URL.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: bullpen
          image: bullpen
          envFrom:
            - configMapRef: {name: bullpen}
          env:
            - name: BULLPEN_HOST
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - name: BULLPEN_PORT
              value: "7402"
            - name: BULLPEN_CREDENTIALS
              value: /etc/bullpen/credentials
            - name: BULLPEN_KAFKA_CONFIG
              value: /etc/bullpen/kafka/kafka.properties
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/bullpen/credentials}
            - {name: kafka, mountPath: /etc/bullpen/kafka}
            - {name: data, mountPath: /var/lib/bullpen}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: credentials
          secret: {secretName: bullpen-credentials, defaultMode: 0440}
        - name: kafka
          secret: {secretName: bullpen-kafka, defaultMode: 0440}
        - {name: data, emptyDir: {}}
        - {name: temporary, emptyDir: {}}
