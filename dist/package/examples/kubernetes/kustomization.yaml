# Create the two secrets that docs/kubernetes.md describes, edit this file, and run: kubectl apply --kustomize .
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [coordinator.yaml, worker.yaml]
images:
  - name: bullpen
    newName: registry.example.com/bullpen
    newTag: VERSION
configMapGenerator:
  - name: bullpen
    literals:
      - BULLPEN_KAFKA=kafka-1:9093,kafka-2:9093,kafka-3:9093
      - BULLPEN_PREFIX=bullpen
patches:
  - path: node.yaml
    target: {kind: Deployment}
