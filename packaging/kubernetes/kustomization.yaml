# Run ./make-secrets.sh once, name your image below, and then: kubectl apply -k .
# See docs/installing.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
# The processes' names, and so their certificates, contain the namespace.
namespace: gimbal
resources: [namespace.yaml, etcd.yaml, coordinators.yaml, servers.yaml, init.yaml]
images:
  - name: gimbal
    newName: your-registry/gimbal
    newTag: latest
secretGenerator:
  - name: server
    files:
      - secrets/server/peer-secret
      - secrets/server/token
      - secrets/server/users
      - secrets/server/ca.pem
      - secrets/server/host.pem
      - secrets/server/host.key
  - name: coordinator
    files:
      - secrets/coordinator/peer-secret
      - secrets/coordinator/token
      - secrets/coordinator/ca.pem
      - secrets/coordinator/host.pem
      - secrets/coordinator/host.key
      - secrets/coordinator/etcd-ca.pem
      - secrets/coordinator/etcd.pem
      - secrets/coordinator/etcd.key
  - name: etcd
    files:
      - secrets/etcd/etcd-ca.pem
      - secrets/etcd/host.pem
      - secrets/etcd/host.key
  - name: admin
    files:
      - secrets/admin/token
      - secrets/admin/ca.pem
generatorOptions:
  # Otherwise a changed secret would restart all three StatefulSets at once.
  disableNameSuffixHash: true
