"""A real API server, scheduler and controller manager, with three machines and volumes for them."""

import json
import secrets
import ssl
import urllib.request
from pathlib import Path

from lab import GATEWAY, run, spawn, wait_for

MACHINES = ["machine1", "machine2", "machine3"]
SERVER = f"https://{GATEWAY}:6443"


class ControlPlane:
    def __init__(self, stack):
        self.token = secrets.token_hex()
        users = {self.token: "admin", f"controllers-{self.token}": "system:kube-controller-manager"}
        Path("tokens.csv").write_text("".join(f"{token},{it},{it},system:masters\n" for token, it in users.items()))
        run("openssl", "genrsa", "-out", "accounts.key", "2048")
        spawn(stack, "etcd.log", "etcd", "--data-dir=/run/etcd-" + self.token)
        flags = f"""--etcd-servers=http://127.0.0.1:2379 --cert-dir=. --token-auth-file=tokens.csv
            --authorization-mode=RBAC --bind-address={GATEWAY} --advertise-address={GATEWAY}
            --service-cluster-ip-range=10.96.0.0/16
            --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key
            --service-account-issuer=test --disable-admission-plugins=TaintNodesByCondition
            --feature-gates=PodTopologyLabelsAdmission=true"""
        spawn(stack, "api.log", "kube-apiserver", *flags.split())
        wait_for(self._is_ready, "the API server")
        authority = "--certificate-authority=apiserver.crt"
        run("kubectl", "config", "set-cluster", "test", f"--server={SERVER}", authority, "--embed-certs")
        run("kubectl", "config", "set-credentials", "admin", f"--token={self.token}")
        run("kubectl", "config", "set-context", "test", "--cluster=test", "--user=admin")
        run("kubectl", "config", "use-context", "test")
        flags = ["--kubeconfig=.kube/config", "--leader-elect=false", "--secure-port=0"]
        spawn(stack, "scheduler.log", "kube-scheduler", *flags)
        own = Path(".kube/config").read_text().replace(self.token, f"controllers-{self.token}")
        Path(".kube/controllers").write_text(own)
        flags[0] = "--kubeconfig=.kube/controllers"
        # No machine sends heartbeats.
        spawn(stack, "controllers.log", "kube-controller-manager", *flags, "--controllers=*,-node-lifecycle-controller")
        for machine in MACHINES:
            self._add_machine(machine)

    def _is_ready(self):
        try:
            self.tls = ssl.create_default_context(cafile="apiserver.crt")
            return self.call("/readyz") == "ok"
        except OSError:
            return False

    def call(self, path, method="GET", body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": kind}
        request = urllib.request.Request(SERVER + path, body and json.dumps(body).encode(), headers, method=method)
        with urllib.request.urlopen(request, context=self.tls, timeout=60) as reply:
            return json.load(reply) if "json" in reply.headers["Content-Type"] else reply.read().decode()

    def _add_machine(self, name):
        room = {"cpu": "64", "memory": "512Gi", "pods": "110", "nvidia.com/gpu": "8"}
        status = {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}
        metadata = {"name": name, "labels": {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": name}}
        self.call("/api/v1/nodes", "POST", {"metadata": metadata, "status": status})

    def add_volumes(self, name, paths, mode="Filesystem", default=False):
        """A storage class, with a local volume at each machine's path."""
        metadata = {"name": name, "annotations": {"storageclass.kubernetes.io/is-default-class": str(default).lower()}}
        binding = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
        self.call("/apis/storage.k8s.io/v1/storageclasses", "POST", {"metadata": metadata, **binding})
        for machine, path in paths.items():
            there = {"key": "kubernetes.io/hostname", "operator": "In", "values": [machine]}
            spec = {
                "storageClassName": name,
                "capacity": {"storage": "4Ti"},
                "accessModes": ["ReadWriteOnce"],
                "volumeMode": mode,
                "local": {"path": str(path)},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [there]}]}},
            }
            self.call("/api/v1/persistentvolumes", "POST", {"metadata": {"name": f"{name}-{machine}"}, "spec": spec})

    def add_prometheus_kinds(self):
        """Their names only. The Prometheus Operator's schemas are in no package registry."""
        schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
        for kind in "PodMonitor", "PrometheusRule":
            names = {"kind": kind, "plural": kind.lower() + "s"}
            versions = [{"name": "v1", "served": True, "storage": True, "schema": schema}]
            spec = {"group": "monitoring.coreos.com", "scope": "Namespaced", "names": names, "versions": versions}
            definition = {"metadata": {"name": f"{names['plural']}.monitoring.coreos.com"}, "spec": spec}
            self.call("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", "POST", definition)
        run("kubectl", "wait", "--for=condition=Established", "crd", "--all")
