"""Stands for a program that holds vLLM's worker, and puts it to sleep without a word to the engine.

It does so before the first step after the file that `SLEEP_IF_EXISTS` names has been made.
"""

import os
from pathlib import Path

from vllm.v1.worker.cpu_worker import CPUWorker

execute_model = CPUWorker.execute_model


def sleeping_first(worker, *args, **kwargs):
    if (signal := Path(os.environ["SLEEP_IF_EXISTS"])).exists():
        signal.unlink()
        worker.sleep()
        worker.wake_up()
    return execute_model(worker, *args, **kwargs)


CPUWorker.execute_model = sleeping_first


class Extension:
    pass
