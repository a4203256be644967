# Lays the tablets out once all the servers have joined. On a cluster that has tablets it changes
# nothing, so it may run again with each `kubectl apply`.
apiVersion: batch/v1
kind: Job
metadata:
  name: init
spec:
  backoffLimit: 20
  # A Job cannot be changed, so it must be gone before the image is.
  ttlSecondsAfterFinished: 60
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        fsGroup: 7000
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: gimbal
          args:
            - init
            - --servers=6
            - --at=coordinator.gimbal.svc.cluster.local:7400
            - --token-file=/etc/gimbal/secrets/token
            - --tls-ca=/etc/gimbal/secrets/ca.pem
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/gimbal/secrets, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: admin, defaultMode: 0440}
