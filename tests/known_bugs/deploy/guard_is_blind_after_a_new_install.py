"""Uninstall, delete what Helm says that it kept, and install again. With --control that is not deleted."""

from chart import *


def run(control):
    with installed() as (kubelet, client):
        bash("helm get values kvkeep -o yaml >v.yaml; helm uninstall kvkeep --wait")
        wait_for(lambda: not get("pods")["items"], "the pods to go")
        control or bash(TIDY)
        time.sleep(4)
        bash("helm install kvkeep deploy/chart -f v.yaml --wait")
        freeze(kubelet)
        assert client.put("before", b"x", timeout=15).name == "SAVED"
        stopped = restart(kubelet)
        return (
            bool(stopped),
            f"with master 0 down, the rollout stopped {stopped}, and a put is {client.put('after', b'x', timeout=5).name}",
        )


main(run)
