# The servers. Plain clients use gateway.gimbal.svc.cluster.local:6379, and cluster clients start at
# server.gimbal.svc.cluster.local:7000.
# With --threads N, the probes' port is 7000 + 2 * N.
apiVersion: v1
kind: Service
metadata:
  name: server
spec:
  clusterIP: None
  # The others must reach a pod before it can become ready.
  publishNotReadyAddresses: true
  selector: {app: server}
  ports:
    - {name: redis, port: 7000}
---
apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  selector: {app: server}
  trafficDistribution: PreferClose
  ports:
    - {name: redis, port: 6379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: server
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: server}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: server
spec:
  serviceName: server
  replicas: 6
  # No pod is ready until the others run too. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: server}
  template:
    metadata:
      labels: {app: server}
    spec:
      # A server that is told to stop first hands its data over. Allow more than a repair takes.
      terminationGracePeriodSeconds: 600
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: server}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: server}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # Without zones, losing one could lose data.
        - name: zone
          image: gimbal
          command:
            - sh
            - -c
            - ': "${ZONE:?the pod has not been given the zone label of its node; see docs/installing.md}"'
          env:
            - &zone
              name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
      containers:
        - name: server
          image: gimbal
          args:
            - server
            - --name=$(POD)
            - --host=$(POD).server.gimbal.svc.cluster.local
            - --bind=0.0.0.0
            - --coordinators=coordinator.gimbal.svc.cluster.local:7400
            - --zone=$(ZONE)
            - --threads=2
            - --gateway-port=6379
            - --announce-gateway=gateway.gimbal.svc.cluster.local:6379
            - --data-dir=/var/lib/gimbal/data
            - --users-file=/etc/gimbal/secrets/users
            - --secret-file=/etc/gimbal/secrets/peer-secret
            - --token-file=/etc/gimbal/secrets/token
            - --tls-cert=/etc/gimbal/secrets/host.pem
            - --tls-key=/etc/gimbal/secrets/host.key
            - --tls-ca=/etc/gimbal/secrets/ca.pem
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - *zone
          startupProbe:
            httpGet: {path: /healthz, port: 7004, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: 7004, scheme: HTTPS}
            timeoutSeconds: 3
          readinessProbe:
            httpGet: {path: /readyz, port: 7004, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          resources:
            # There is no limit on CPU, because throttling would show in every request's latency.
            # The server takes its --memory from the limit.
            requests: {cpu: 4, memory: 5Gi}
            limits: {memory: 5Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/gimbal/secrets, readOnly: true}
            - {name: data, mountPath: /var/lib/gimbal}
      volumes:
        - name: secrets
          secret: {secretName: server, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 16Gi}
