# Gimbal's own etcd. Five members, so that it outlasts any two crashes.
apiVersion: v1
kind: Service
metadata:
  name: etcd
spec:
  clusterIP: None
  # The others must reach a pod before it can become ready.
  publishNotReadyAddresses: true
  selector: {app: etcd}
  ports:
    - {name: client, port: 2379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: etcd
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: etcd}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: etcd
spec:
  serviceName: etcd
  replicas: 5
  # No pod is ready until the others run too. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: etcd}
  template:
    metadata:
      labels: {app: etcd}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: etcd}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: etcd}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: etcd
          image: gimbal
          command: [etcd]
          args:
            - --name=$(POD)
            - --data-dir=/var/lib/gimbal/etcd
            - --heartbeat-interval=30
            - --election-timeout=300
            - --pre-vote
            - --initial-cluster=etcd-0=https://etcd-0.etcd.gimbal.svc.cluster.local:2380,etcd-1=https://etcd-1.etcd.gimbal.svc.cluster.local:2380,etcd-2=https://etcd-2.etcd.gimbal.svc.cluster.local:2380,etcd-3=https://etcd-3.etcd.gimbal.svc.cluster.local:2380,etcd-4=https://etcd-4.etcd.gimbal.svc.cluster.local:2380
            - --listen-client-urls=https://0.0.0.0:2379
            - --advertise-client-urls=https://$(POD).etcd.gimbal.svc.cluster.local:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --initial-advertise-peer-urls=https://$(POD).etcd.gimbal.svc.cluster.local:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            - --client-cert-auth
            - --cert-file=/etc/gimbal/secrets/host.pem
            - --key-file=/etc/gimbal/secrets/host.key
            - --trusted-ca-file=/etc/gimbal/secrets/etcd-ca.pem
            - --peer-client-cert-auth
            - --peer-cert-file=/etc/gimbal/secrets/host.pem
            - --peer-key-file=/etc/gimbal/secrets/host.key
            - --peer-trusted-ca-file=/etc/gimbal/secrets/etcd-ca.pem
            # A peer's certificate is checked, but cannot name an address that changes.
            - --experimental-peer-skip-client-san-verification
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          readinessProbe:
            httpGet: {path: /health, port: 2381, scheme: HTTP}
            periodSeconds: 2
            timeoutSeconds: 3
          resources:
            requests: {cpu: 250m, memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/gimbal/secrets, readOnly: true}
            - {name: data, mountPath: /var/lib/gimbal}
      volumes:
        - name: secrets
          secret: {secretName: etcd, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 4Gi}
