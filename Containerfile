# The image has Gimbal's Debian package and Debian's etcd. docs/installing.md says how to use it.
#
#   ./dev package && podman build -t gimbal .
#
# The base must be the release of Debian on which the package was built.
ARG BASE=debian:bookworm-slim
FROM $BASE

COPY build/gimbal_*.deb /tmp/
# The user's number is fixed, so that a volume stays readable by the next image.
RUN groupadd --gid 7000 gimbal \
 && useradd --uid 7000 --gid 7000 --home-dir /var/lib/gimbal gimbal \
 && install -d -o gimbal -g gimbal -m 700 /var/lib/gimbal \
 && apt-get update \
 && apt-get install -y --no-install-recommends \
      systemd-standalone-sysusers etcd-server etcd-client /tmp/gimbal_*.deb \
 && rm -rf /tmp/gimbal_*.deb /var/lib/apt/lists/* /var/cache/apt/archives/*.deb

USER 7000:7000
VOLUME /var/lib/gimbal
# A gateway's port, a server's first, and a coordinator's. The last two also use some above it.
EXPOSE 6379 7000 7400
ENTRYPOINT ["gimbal"]
CMD ["--help"]
