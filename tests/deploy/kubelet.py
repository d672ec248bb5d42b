"""Stands in for every machine's kubelet, and for cluster DNS.

A pod of kvkeep's image runs from that image's files, as its own user, at a new address. Its volumes, variables,
arguments and probes come from the API server. A machine's own files are under a folder of its name.
"""

import base64
import contextlib
import datetime
import json
import os
import re
import shlex
import subprocess
import tarfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

from lab import GATEWAY, LAST_RELEASE, NEXT_RELEASE, new_host, publish_names, run

IMAGE = "registry.example/kvkeep:"
#: Seconds until a changed secret or ConfigMap reaches a machine's pods. A real kubelet takes a minute or two.
SECRET_DELAYS = {"machine1": 0, "machine2": 2, "machine3": 8}


def unpack_image(archive, root):
    """Returns the image's configuration."""
    with tarfile.open(archive) as image:
        (manifest,) = json.load(image.extractfile("manifest.json"))
        for layer in manifest["Layers"]:
            with tarfile.open(fileobj=image.extractfile(layer)) as files:
                files.extractall(root, filter="tar")
        return json.load(image.extractfile(manifest["Config"]))["config"]


def read_secret(api, namespace, secret):
    return api.call(f"/api/v1/namespaces/{namespace}/secrets/{secret['secretName']}")["data"]


def read_config_map(api, namespace, source):
    """As a secret's data is, in base64. One that has been deleted leaves a pod's files as they are."""
    found = api.call(f"/api/v1/namespaces/{namespace}/configmaps?fieldSelector=metadata.name={source['name']}")["items"]
    data = found[0].get("data", {}) if found else {}
    return {name: base64.b64encode(text.encode()).decode() for name, text in data.items()}


def can_mount(api, pod):
    """A pod waits for the keys that its volumes list."""
    sources = [volume["configMap"] for volume in pod["spec"]["volumes"] if "configMap" in volume]
    namespace = pod["metadata"]["namespace"]
    return all(
        it["key"] in read_config_map(api, namespace, source) for source in sources for it in source.get("items", [])
    )


def write_secret(api, namespace, secret, folder, group):
    write_files(read_secret(api, namespace, secret), secret, folder, group)


def write_files(data, secret, folder, group):
    folder.mkdir(exist_ok=True)
    for name, text in data.items():
        file, new = folder / name, folder / ".new"
        if not file.exists() or file.read_bytes() != base64.b64decode(text):
            new.write_bytes(base64.b64decode(text))
            os.chown(new, 0, group)
            new.chmod(secret["defaultMode"])
            new.replace(file)


class Pod:
    def __init__(self, api, image, pod):
        self.api, self.spec, metadata = api, pod["spec"], pod["metadata"]
        self.name, self.namespace, self.labels = metadata["name"], metadata["namespace"], metadata["labels"]
        self.path = f"/api/v1/namespaces/{self.namespace}/pods/{self.name}"
        (self.container,) = self.spec["containers"]
        self.user = self.spec["securityContext"]
        self.address, self.root = new_host(), Path(metadata["uid"]).absolute()
        self.secrets, self.process, self.ready, self.exits, self.stopping = [], None, None, 0, False

        self.began, self.secret_seen_at = time.monotonic(), {}

        run("cp", "--archive", "--link", "image", self.root)
        # As on a hardened machine, only /dev allows device files.
        run("mount", "--bind", "--options", "nodev", self.root, self.root)
        run("mount", "--mkdir", "--types", "tmpfs", "none", self.root / "dev")
        self._mount("/etc/hosts", "/etc/hosts")
        if program := {f"{IMAGE}next": NEXT_RELEASE, f"{IMAGE}0.5.0": LAST_RELEASE}.get(self.container["image"]):
            self._mount(program, "/usr/local/bin/kvkeep")
            for library in re.findall(r"/\S+", run("ldd", program)):
                self._mount(library, library)
        for use in self.container.get("volumeMounts", []) + self.container.get("volumeDevices", []):
            self._attach(use, next(volume for volume in self.spec["volumes"] if volume["name"] == use["name"]))
        for first in self.spec.get("initContainers", []):
            run(*(f"{self.root}{word}" if word.startswith("/") else word for word in first["command"]))

        fields = {"metadata.name": self.name, "spec.nodeName": self.spec["nodeName"], "status.podIP": self.address}
        fields |= {f"metadata.labels['{name}']": value for name, value in self.labels.items()}
        env = dict(variable.split("=", 1) for variable in image["Env"])
        env |= {"KUBERNETES_SERVICE_HOST": GATEWAY, "KUBERNETES_SERVICE_PORT": "6443"}
        for variable in self.container.get("env", []):
            env[variable["name"]] = variable.get("value") or self._look_up(variable["valueFrom"], fields)
        words = image["Entrypoint"] + self.container["args"]
        self.command = [re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], word) for word in words]
        groups = ",".join(map(str, [self.user["fsGroup"], *self.user.get("supplementalGroups", [])]))
        self.enter = ["nsenter", f"--net=/run/netns/{self.address}", "env", "--ignore-environment"]
        self.enter += [f"{name}={value}" for name, value in env.items()]
        self.enter += ["/usr/sbin/chroot", "--userspec={runAsUser}:{runAsGroup}".format(**self.user)]
        self.enter += [f"--groups={groups}", str(self.root)]
        for name in self.name, self.labels["app.kubernetes.io/component"]:
            Path(f"exec-{name}").write_text(shlex.join(self.enter) + ' "$@"')

    def _look_up(self, source, fields):
        if entry := source.get("configMapKeyRef"):
            return self.api.call(f"/api/v1/namespaces/{self.namespace}/configmaps/{entry['name']}")["data"][
                entry["key"]
            ]
        path = source["fieldRef"]["fieldPath"]
        return fields.get(path, "") if path.startswith("metadata.labels[") else fields[path]

    def _mount(self, source, target):
        inside = Path(f"{self.root}{target}")
        inside.mkdir(parents=True) if Path(source).is_dir() else inside.touch()
        run("mount", "--bind", source, inside)

    def _attach(self, use, volume):
        if "secret" in volume:
            self.secrets.append((read_secret, volume["secret"], Path(f"{self.root}{use['mountPath']}")))
        elif "configMap" in volume:
            self.secrets.append((read_config_map, volume["configMap"], Path(f"{self.root}{use['mountPath']}")))
        elif "projected" in volume:
            account = f"/api/v1/namespaces/{self.namespace}/serviceaccounts/{self.spec['serviceAccountName']}"
            token = self.api.call(account + "/token", "POST", {"spec": {}})["status"]["token"]
            files = {"token": token, "namespace": self.namespace, "ca.crt": Path("apiserver.crt").read_text()}
            folder = Path(f"{self.root}{use['mountPath']}")
            folder.mkdir(parents=True)
            for name, text in files.items():
                (folder / name).write_text(text)
        elif "hostPath" in volume:
            source = Path(self.spec["nodeName"] + volume["hostPath"]["path"])
            assert source.is_dir()
            self._mount(source, use["mountPath"])
        else:
            claim = volume["persistentVolumeClaim"]["claimName"]
            claim = self.api.call(f"/api/v1/namespaces/{self.namespace}/persistentvolumeclaims/{claim}")
            source = self.api.call(f"/api/v1/persistentvolumes/{claim['spec']['volumeName']}")["spec"]["local"]["path"]
            if "devicePath" in use:
                # As a runtime does, it makes a file of its own for the device, which root and the group `disk` may use.
                own = Path(f"{self.root}{use['devicePath']}")
                own.parent.mkdir(exist_ok=True)
                os.mknod(own, 0o060000, os.stat(source).st_rdev)
                os.chown(own, 0, 6)
                own.chmod(0o660)
            else:
                os.chown(source, -1, self.user["fsGroup"])
                os.chmod(source, 0o2775)
                self._mount(source, use["mountPath"])

    def _passes(self, probe):
        if probe not in self.container:
            return self.process.poll() is None
        if time.monotonic() < self.began + self.container[probe].get("initialDelaySeconds", 0):
            return False
        wanted = self.container[probe]["httpGet"]
        port = next(port["containerPort"] for port in self.container["ports"] if port["name"] == wanted["port"])
        try:
            with urllib.request.urlopen(f"http://{self.address}:{port}{wanted['path']}", timeout=2):
                return True
        except OSError:
            return False

    def keep_running(self):
        for read, secret, folder in self.secrets:
            data = read(self.api, self.namespace, secret)
            seen_at = self.secret_seen_at.setdefault(json.dumps(data), time.monotonic())
            if self.process is None or time.monotonic() >= seen_at + SECRET_DELAYS[self.spec["nodeName"]]:
                write_files(data, secret, folder, self.user["fsGroup"])
        if self.process and self.process.poll() is not None and self.spec["restartPolicy"] == "Never":
            phase = "Failed" if self.process.returncode else "Succeeded"
            self.api.call(self.path + "/status", "PATCH", {"status": {"phase": phase}})
            return
        if self.process is None or self.process.poll() is not None:
            self.exits += self.process is not None
            with open(f"{self.name}.log", "a") as log:
                self.process = subprocess.Popen(self.enter + self.command, stdout=log, stderr=log)
        ready = all(map(self._passes, ["startupProbe", "livenessProbe", "readinessProbe"]))
        if ready != self.ready:
            now = datetime.datetime.now(datetime.UTC).isoformat()
            conditions = [{"type": "Ready", "status": str(ready), "lastTransitionTime": now}]
            status = {"phase": "Running", "podIP": self.address, "podIPs": [{"ip": self.address}]}
            self.api.call(self.path + "/status", "PATCH", {"status": {**status, "conditions": conditions}})
            self.ready = ready

    def has_stopped(self):
        if not self.stopping:
            self.stopping = True
            self.process.terminate()
        return self.process.poll() is not None

    def remove(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        run("umount", "--lazy", self.root)
        run("ip", "netns", "delete", self.address)


class Kubelet(contextlib.AbstractContextManager):
    def __init__(self, api):
        self.api, self.image = api, unpack_image("dist/kvkeep-image.tar", "image")
        self.pods, self.started, self.errors, self.stop = {}, [], [], threading.Event()
        self.thread = threading.Thread(target=self._run)
        self.thread.start()

    def running(self, component):
        return [pod for pod in list(self.pods.values()) if pod.labels["app.kubernetes.io/component"] == component]

    def _run(self):
        while not self.stop.wait(0.1):
            try:
                self._sync()
            except Exception as error:
                # A pod may be deleted between a listing and its use.
                if not (isinstance(error, urllib.error.HTTPError) and error.code in (404, 409)):
                    self.errors.append(traceback.format_exc())
                    return

    def _sync(self):
        for pod in self.api.call("/api/v1/pods")["items"]:
            uid, spec = pod["metadata"]["uid"], pod["spec"]
            if "deletionTimestamp" in pod["metadata"]:
                if uid not in self.pods or self.pods[uid].has_stopped():
                    if gone := self.pods.pop(uid, None):
                        gone.remove()
                    path = "/api/v1/namespaces/{namespace}/pods/{name}".format(**pod["metadata"])
                    self.api.call(path, "DELETE", {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}})
            elif "nodeName" in spec and spec["containers"][0]["image"].startswith(IMAGE):
                if uid not in self.pods:
                    if not can_mount(self.api, pod):
                        continue
                    self.pods[uid] = Pod(self.api, self.image, pod)
                    self.started.append(self.pods[uid])
                self.pods[uid].keep_running()
        publish_names(dict(self._names()))

    def _names(self):
        for group in self.api.call("/apis/discovery.k8s.io/v1/endpointslices")["items"]:
            service = f"{group['metadata']['labels']['kubernetes.io/service-name']}.{group['metadata']['namespace']}"
            for endpoint in group.get("endpoints") or []:
                if "hostname" in endpoint and endpoint["conditions"]["ready"]:
                    yield f"{endpoint['hostname']}.{service}.svc.cluster.local", endpoint["addresses"][0]

    def __exit__(self, *exception):
        self.stop.set()
        self.thread.join()
        for pod in self.pods.values():
            pod.remove()
        assert not self.errors, self.errors[0]
