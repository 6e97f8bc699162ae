# Three Skald nodes, for Kubernetes 1.28 or later. docs/containers.md says how to make the secrets.
apiVersion: v1
kind: Service
metadata:
  name: skald
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: skald}
  ports:
    - {name: https, port: 9010}
    - {name: peer, port: 9011}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: skald
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: skald}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: skald
spec:
  serviceName: skald
  replicas: 3
  # The pod skald-1 is the node n1.
  ordinals: {start: 1}
  # No node is ready until it has a majority, so they can't start one after another.
  podManagementPolicy: Parallel
  # A rolling update would stop one pod while another is down. Replace the pods with roll-pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: skald}
  template:
    metadata:
      labels: {app: skald}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: skald}
      containers:
        - name: skald
          image: my-app:1
          args: ["--main", "com.example.Main", "/etc/skald/$(SKALD_NODE)/node.toml"]
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            - name: SKALD_NODE
              value: n$(POD_INDEX)
            # Lets kubectl port-forward reach the console.
            - name: SKALD_HTTP_LISTEN
              value: 0.0.0.0:9010
            # A pod's own DNS record appears only some time after its start.
            - name: SKALD_PEER_LISTEN
              value: 0.0.0.0:9011
            # The JVM ignores the request, and would size the node for the whole host.
            - name: CPUS
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
            - name: SKALD_JAVA_OPTS
              value: -XX:ActiveProcessorCount=$(CPUS)
          ports:
            - {name: https, containerPort: 9010}
            - {name: peer, containerPort: 9011}
          # There is no liveness probe: restarting a node that is catching up would only delay it.
          readinessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
          resources:
            # Leave room above the node's own memory setting for the page cache.
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 6Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/skald}
            - {name: n1, mountPath: /etc/skald/n1, readOnly: true}
            - {name: n2, mountPath: /etc/skald/n2, readOnly: true}
            - {name: n3, mountPath: /etc/skald/n3, readOnly: true}
      volumes:
        - {name: n1, secret: {secretName: skald-n1, defaultMode: 0440}}
        - {name: n2, secret: {secretName: skald-n2, defaultMode: 0440}}
        - {name: n3, secret: {secretName: skald-n3, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
