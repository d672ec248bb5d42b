"""A worker with which vLLM's CPU build can run pipeline stages."""

from vllm.v1.worker.cpu_worker import CPUWorker


class Worker(CPUWorker):
    def compile_or_warm_up_model(self):
        """A later stage makes room for its inputs in its warm-up, which an eager worker on the CPU leaves out."""
        runner = self.model_runner
        runner.intermediate_tensors = runner.model.make_empty_intermediate_tensors(
            batch_size=runner.max_num_tokens, dtype=self.model_config.dtype, device=runner.device
        )
        return super().compile_or_warm_up_model()
