# A small cluster for trying Gimbal on one machine. It has no credentials, and publishes only the
# dashboard and one gateway, on loopback. See docs/installing.md.

x-common: &common
  image: gimbal
  restart: on-failure
  environment:
    GIMBAL_AT: c1:7400

x-server: &server
  <<: *common
  # A server that is told to stop first hands its data over.
  stop_grace_period: 1m
  ulimits:
    memlock: 67108864

services:
  etcd:
    <<: *common
    entrypoint: etcd
    command: >-
      --data-dir /var/lib/gimbal/etcd --heartbeat-interval 30 --election-timeout 300
      --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://etcd:2379
    volumes: ["etcd:/var/lib/gimbal"]

  c1:
    <<: *common
    command: coordinator --name c1 --host c1 --bind 0.0.0.0 --insecure --etcd http://etcd:2379
    ports: ["127.0.0.1:7400:7400"]

  s1:
    <<: *server
    command: >-
      server --name s1 --host s1 --bind 0.0.0.0 --insecure --coordinators c1:7400
      --gateway-port 6379 --threads 1 --memory 512M --busy-poll off --data-dir /var/lib/gimbal/data
    volumes: ["s1:/var/lib/gimbal"]
    ports: ["127.0.0.1:7430:6379"]

  s2:
    <<: *server
    command: >-
      server --name s2 --host s2 --bind 0.0.0.0 --insecure --coordinators c1:7400
      --gateway-port 6379 --threads 1 --memory 512M --busy-poll off --data-dir /var/lib/gimbal/data
    volumes: ["s2:/var/lib/gimbal"]

  s3:
    <<: *server
    command: >-
      server --name s3 --host s3 --bind 0.0.0.0 --insecure --coordinators c1:7400
      --gateway-port 6379 --threads 1 --memory 512M --busy-poll off --data-dir /var/lib/gimbal/data
    volumes: ["s3:/var/lib/gimbal"]

  s4:
    <<: *server
    command: >-
      server --name s4 --host s4 --bind 0.0.0.0 --insecure --coordinators c1:7400
      --gateway-port 6379 --threads 1 --memory 512M --busy-poll off --data-dir /var/lib/gimbal/data
    volumes: ["s4:/var/lib/gimbal"]

  # It changes nothing if the cluster has tablets already.
  init:
    <<: *common
    command: init --servers 4

volumes:
  etcd:
  s1:
  s2:
  s3:
  s4:
