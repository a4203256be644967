#!/bin/sh
# Makes the cluster's credentials in a new folder: ./secrets, or the one that is named.
# Each kind of pod gets only its own folder. Keep the rest, to renew the certificates.
set -eu
umask 077
folder=${1:-$(dirname "$0")/secrets}
mkdir "$folder"
cd "$folder"
mkdir server coordinator etcd admin

domain=gimbal.svc.cluster.local
request='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'

authority() {
  $request -days 3650 -subj "/CN=gimbal-$1" -keyout "$1.key" -out "$1.pem" \
    -addext keyUsage=critical,keyCertSign,cRLSign
}

# certify FILE AUTHORITY NAMES
certify() {
  $request -days 365 -subj "/O=gimbal-$(dirname "$1")" -keyout "$1.key" -out "$1.pem" \
    -CA "$2.pem" -CAkey "$2.key" -addext basicConstraints=CA:FALSE -addext "subjectAltName=$3"
}

# etcd trusts another authority than Gimbal does, so a server's key cannot read or write the map.
authority ca
authority etcd-ca
certify server/host ca "DNS:*.server.$domain,DNS:server.$domain,DNS:gateway.$domain"
certify coordinator/host ca "DNS:*.coordinator.$domain,DNS:coordinator.$domain"
certify coordinator/etcd etcd-ca "DNS:coordinator.$domain"
certify etcd/host etcd-ca "DNS:*.etcd.$domain,DNS:localhost"
cp etcd-ca.pem coordinator
cp etcd-ca.pem etcd
for kind in server coordinator admin; do cp ca.pem $kind; done

openssl rand -hex 32 | tee server/peer-secret >coordinator/peer-secret
openssl rand -hex 32 | tee admin/token >coordinator/token
openssl rand -hex 32 >server/token
openssl rand -hex 24 >password
echo "default read-write $(cat password) +@scripting" >server/users
