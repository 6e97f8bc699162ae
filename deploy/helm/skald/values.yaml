# docs/containers.md explains these.

# Your image, built from deploy/Dockerfile. Required.
image: ""
imagePullSecrets: []
# Leave it empty for a Spring Boot jar.
mainClass: ""

# Each node's zone, such as {n1: eu-west-1a, n2: eu-west-1b, n3: eu-west-1c}. Required.
# It must be the one that skald init, restore or add-node was given. A node whose zone is "" may run in any.
nodes: {}
zoneLabel: topology.kubernetes.io/zone
# 3 or 5, as given to skald init or skald replicas. The chart only checks that the nodes suit it.
replicas: 3
# With fewer than three zones, the loss of one can stop every shard.
allowFewerZones: false
# Nodes that skald remove-node has removed, and whose pods may therefore go.
removed: []

# Those of the nodes above that skald init or add-node made routers, and what their pods get in place of the others'.
routers:
  nodes: []
  resources:
    requests: {cpu: "4", memory: 5Gi}
    limits: {memory: 5Gi}
  storageSize: 5Gi

# Give one of these on the command line of the first install. Never keep them in a file.
found: false
restore: false

# The clients' port in node.toml. Peers use the next, and the guard the one after.
port: 9010
# Leave room above the memory in node.toml for the page cache.
resources:
  requests: {cpu: "4", memory: 6Gi}
  limits: {memory: 6Gi}
storage:
  size: 100Gi
  className: ""
javaOptions: ""

# The nodes take backups by themselves once "to" is set.
backup:
  to: "" # s3://BUCKET/PREFIX
  endpoint: ""
  # A Secret with SKALD_BACKUP_KEY, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  secret: ""
  every: 30m
  region: ""
  keep: ""
  rate: ""
  continuous: "" # true to restore any second

# These go to the nodes' pods as they are.
env: []
envFrom: []
podAnnotations: {}
# These go to every pod.
nodeSelector: {}
tolerations: []
priorityClassName: ""
