# Run ./make-secrets.sh once, name your image below, and then: kubectl apply -k .
# See docs/containers.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
# The processes' names, and so their certificate, contain the namespace.
namespace: gimbal
resources: [namespace.yaml, etcd.yaml, coordinators.yaml, servers.yaml, init.yaml]
images:
  - name: gimbal
    newName: registry.example.com/gimbal
    newTag: latest
secretGenerator:
  - name: gimbal
    files:
      - secrets/peer-secret
      - secrets/token
      - secrets/users
      - secrets/ca.pem
      - secrets/host.pem
      - secrets/host.key
generatorOptions:
  # Otherwise a changed secret would restart all three StatefulSets at once.
  disableNameSuffixHash: true
