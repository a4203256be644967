# The coordinators. They keep nothing of their own.
apiVersion: v1
kind: Service
metadata:
  name: coordinator
spec:
  clusterIP: None
  # The others must reach a pod before it can become ready.
  publishNotReadyAddresses: true
  selector: {app: coordinator}
  ports:
    - {name: admin, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinator
  replicas: 3
  # No pod is ready until the others run too. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: coordinator}
  template:
    metadata:
      labels: {app: coordinator}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: coordinator}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: coordinator}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: coordinator
          image: gimbal
          args:
            - coordinator
            - --name=$(POD)
            - --host=$(POD).coordinator.gimbal.svc.cluster.local
            - --bind=0.0.0.0
            - --etcd=https://etcd-0.etcd.gimbal.svc.cluster.local:2379,https://etcd-1.etcd.gimbal.svc.cluster.local:2379,https://etcd-2.etcd.gimbal.svc.cluster.local:2379,https://etcd-3.etcd.gimbal.svc.cluster.local:2379,https://etcd-4.etcd.gimbal.svc.cluster.local:2379
            - --etcd-ca=/etc/gimbal/secrets/etcd-ca.pem
            - --etcd-cert=/etc/gimbal/secrets/etcd.pem
            - --etcd-key=/etc/gimbal/secrets/etcd.key
            - --secret-file=/etc/gimbal/secrets/peer-secret
            - --token-file=/etc/gimbal/secrets/token
            - --tls-cert=/etc/gimbal/secrets/host.pem
            - --tls-key=/etc/gimbal/secrets/host.key
            - --tls-ca=/etc/gimbal/secrets/ca.pem
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # For admin commands that are run in this pod.
            - {name: GIMBAL_AT, value: "coordinator.gimbal.svc.cluster.local:7400"}
            - {name: GIMBAL_TOKEN_FILE, value: /etc/gimbal/secrets/token}
            - {name: GIMBAL_TLS_CA, value: /etc/gimbal/secrets/ca.pem}
          startupProbe:
            httpGet: {path: /healthz, port: 7400, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: 7400, scheme: HTTPS}
            timeoutSeconds: 3
          readinessProbe:
            httpGet: {path: /readyz, port: 7400, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          resources:
            requests: {cpu: 1, memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/gimbal/secrets, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: coordinator, defaultMode: 0440}
