"""A cluster with TLS and credentials on every port, etcd's too."""

import secrets
import socket
import ssl
import subprocess

from .cluster import Cluster
from .process import PATIENCE
from .resp import Connection


class Secrets:
    """Files of credentials, with a certificate for 127.0.0.1 from an authority of their own."""

    def __init__(self, folder):
        folder.mkdir()
        self.folder = folder
        self.values = {name: secrets.token_hex(16) for name in ("secret", "token", "password", "reader")}
        for name, value in self.values.items():
            self[name].write_text(value + "\n")
        self["users"].write_text("# name, rights, password\n\ndefault read-write {password} +@scripting\n"
                                 "reader read-only {reader}\n".format(**self.values))
        self._certify("ca")
        self.renew_certificate()

    def renew_certificate(self, name="IP:127.0.0.1"):
        self._certify("node", "-CA", self["ca.pem"], "-CAkey", self["ca.key"],
                      "-addext", f"subjectAltName={name}", "-addext", "basicConstraints=CA:FALSE")

    def __getitem__(self, name):
        return self.folder / name

    def _certify(self, name, *flags):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                        "-nodes", "-subj", f"/O={name}", "-keyout", self[f"{name}.key"],
                        "-out", self[f"{name}.pem"], *flags], check=True, capture_output=True)

    def tls_flags(self, prefix="--tls"):
        return [f"{prefix}-ca", self["ca.pem"], f"{prefix}-cert", self["node.pem"], f"{prefix}-key", self["node.key"]]

    def client_flags(self):
        return ["--tls-ca", self["ca.pem"], "--password-file", self["password"]]

    def tls(self):
        return ssl.create_default_context(cafile=self["ca.pem"])


class SecureCluster(Cluster):
    def __init__(self, folder, *args):
        super().__init__(folder, *args)
        self.secrets = Secrets(folder / "secrets")

    def _add(self, group, name, host, port, command):
        files = self.secrets
        command = [str(word).replace("http://", "https://") for word in command]
        if group is self.etcd:
            for prefix in ("--", "--peer-"):
                command += [f"{prefix}cert-file", files["node.pem"], f"{prefix}key-file", files["node.key"],
                            f"{prefix}trusted-ca-file", files["ca.pem"], f"{prefix}client-cert-auth"]
        elif group is self.proxies:
            command += ["--token-file", files["token"], "--users-file", files["users"], *files.tls_flags(),
                        "--cluster-tls-ca", files["ca.pem"], "--cluster-password-file", files["password"]]
        else:
            command += ["--secret-file", files["secret"], "--token-file", files["token"], *files.tls_flags()]
            command += ["--users-file", files["users"]] if group is self.servers else files.tls_flags("--etcd")
        return super()._add(group, name, host, port, command)

    @property
    def admin_flags(self):
        return [*super().admin_flags, "--tls-ca", self.secrets["ca.pem"], "--token-file", self.secrets["token"]]

    @property
    def client_flags(self):
        return self.secrets.client_flags()

    def dial(self, port):
        """A socket that has finished TLS, and shown no credentials."""
        plain = socket.create_connection(("127.0.0.1", port), PATIENCE)
        self._to_close.append(self.secrets.tls().wrap_socket(plain, server_hostname="127.0.0.1"))
        return self._to_close[-1]

    def connect(self, server, shard=0):
        port = self[server].port + shard
        self._to_close.append(Connection(port, self.dial(port)))
        return self._to_close[-1]
