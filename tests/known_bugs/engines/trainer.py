"""What a program that holds vLLM's workers may add to them, as `--worker-extension-cls trainer.Extension`."""

import os


class Extension:
    def cap_positions(self):
        """It leaves none of its own code behind, and a step of up to 256 tokens is computed as before."""
        if os.environ.get("CAP_POSITIONS"):
            self.model_runner.arange_np[256:] = 256
