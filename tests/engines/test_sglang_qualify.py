"""`python -m kvkeep.qualify`, on a release of SGLang's that kvkeep does not know."""

import os
import sys
from pathlib import Path

from harness import free_port, tiny_model
from qualifying import qualify


def test_a_sound_release_is_safe(tmp_path):
    tiny_model().save_pretrained(tmp_path / "model")
    command = [sys.executable, Path(__file__).with_name("sglang_on_cpu.py"), "--model-path", tmp_path / "model"]
    command += f"""--skip-tokenizer-init --device cpu --attention-backend torch_native --sampling-backend pytorch
        --grammar-backend none --dtype float32 --max-total-tokens 8192 --max-running-requests 8 --page-size 16
        --hicache-io-backend direct --hicache-mem-layout page_first_direct --nccl-port {free_port()}""".split()
    env = {
        "GLOO_SOCKET_IFNAME": "lo",
        "SGLANG_HOST_IP": "127.0.0.1",
        "TORCHDYNAMO_DISABLE": "1",
        "TRITON_INTERPRET": "1",
    }
    # The command asks SGLang for its version in a process of its own.
    (tmp_path / "sitecustomize.py").write_text(
        "import sys, types\n"
        "version = sys.modules['sglang._version'] = types.ModuleType('sglang._version')\n"
        "version.__version__, version.__version_tuple__ = '9.0.0', (9, 0, 0)"
    )
    code, lines = qualify(*command, env=env | {"PYTHONPATH": f"{tmp_path}:{os.environ['PYTHONPATH']}"})
    assert (code, lines[-1]) == (0, 'It is safe to set "try_release": "9.0.0" for this model and these flags.')
    assert "ok     hits: the second server loaded at least 512 of each prompt's 516 tokens" in lines
