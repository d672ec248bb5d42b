"""`kvkeep up` in a folder."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time

os.environ.setdefault("KVKEEP_LOG", "warn")
from rig import audit, fill, main, names, now

import kvkeep


def sh(*words):
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


SIZE = 20_000


class Up:
    def __init__(self, nodes=3, folder=None):
        self.root = tempfile.mkdtemp(prefix="kvkeep-")
        self.dir, self.nodes, self.child = folder or f"{self.root}/up", nodes, None

    def start(self, program="kvkeep"):
        described = f"{self.dir}/cluster.json"
        if os.path.exists(described):
            os.remove(described)
        words = [program, "up", "--dir", self.dir, "--base-port=0", "--disk-size=16MiB", f"--nodes={self.nodes}"]
        self.child = subprocess.Popen(words, stdout=subprocess.DEVNULL)
        end = now() + 40
        while not os.path.exists(described):
            assert now() < end and self.child.poll() is None, "`kvkeep up` did not start"
            time.sleep(0.05)
        self.d = json.load(open(described))
        self.masters = f"{self.d['name']}@{','.join(self.d['masters'])}"

    def stop(self, crash=False):
        if self.child:
            for p in self.d["processes"] + self.d["witnesses"] if crash else []:
                os.kill(p["pid"], signal.SIGKILL)
            self.child.terminate()
            self.child.wait()
            self.child = None

    def put_back(self, backup):
        """Replaces the masters' folders, and writes over the disk files."""
        for i in range(3):
            shutil.rmtree(f"{self.dir}/master-{i}")
        sh("cp", "-a", f"{backup}/.", self.dir)

    def client(self):
        return kvkeep.Client(self.masters, timeout=10)

    def cli(self, *words):
        return subprocess.run(["kvkeep", *words, "--masters", self.masters], capture_output=True, text=True)

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)

    def ids(self):
        s = self.status()
        return {d["id"] for d in s["namespaces"] + s["witnesses"]}

    def problems(self):
        return [p["kind"] for p in self.status()["problems"]]

    def gets(self, keys, timeout=5):
        with self.client() as c:
            got = [r.status.name for r in c.get_many_into(keys, [bytearray(SIZE) for _ in keys], timeout=timeout)]
        return {s: got.count(s) for s in set(got)}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()
        shutil.rmtree(self.root)
