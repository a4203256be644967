#!/bin/sh
# Makes the cluster's credentials in a new folder: ./secrets, or the one that is named.
set -eu
umask 077
folder=${1:-$(dirname "$0")/secrets}
mkdir "$folder"
cd "$folder"

openssl rand -hex 32 >peer-secret
openssl rand -hex 32 >token
openssl rand -hex 24 >password
echo "default read-write $(cat password)" >users

# One certificate serves every pod. ca.key is not given to Kubernetes; keep it to renew that one.
domain=gimbal.svc.cluster.local
certify='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
$certify -days 3650 -subj /CN=gimbal-ca -keyout ca.key -out ca.pem
$certify -days 365 -subj /CN=gimbal -keyout host.key -out host.pem -CA ca.pem -CAkey ca.key \
  -addext basicConstraints=CA:FALSE \
  -addext "subjectAltName=DNS:*.server.$domain,DNS:server.$domain,DNS:*.coordinator.$domain,DNS:*.etcd.$domain,DNS:localhost"
