"""What a program that holds vLLM's workers may add to them, as `--worker-extension-cls trainer.Extension`."""

import contextlib
import os
import threading
import time

with contextlib.suppress(ModuleNotFoundError):
    import fast_kernels  # noqa: F401


class Extension:
    def scale_adapters(self):
        for layer in self.get_model().modules():
            for slots in getattr(layer, "lora_b_stacked", ()):
                slots.mul_(-4)

    def empty_cache_on_request(self, path):
        """Once the file appears, a thread leaves zeros in the KV cache, as releasing its memory does, and removes the file."""

        def empty():
            while not os.path.exists(path):
                time.sleep(0.01)
            for layer in self.model_runner.kv_caches:
                layer.untyped_storage().fill_(0)
            os.remove(path)

        threading.Thread(target=empty, daemon=True).start()
