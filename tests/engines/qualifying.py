"""Runs `python -m kvkeep.qualify` as an operator would."""

import os
import re
import subprocess
import sys
from pathlib import Path


def qualify(*command, env):
    """Its exit code, and its lines."""
    words = ["nice", "-n", "5", sys.executable, "-m", "kvkeep.qualify", "--tokens", "512", "--disk-size", "128MiB"]
    done = subprocess.run([*words, *command], env=os.environ | env, capture_output=True, text=True, check=False)
    print(done.stdout, done.stderr)
    for log in re.findall(r"See (\S+\.log)$", done.stdout, re.M):
        print(f"The end of {log}:", Path(log).read_text(errors="replace")[-6000:], sep="\n")
    return done.returncode, done.stdout.splitlines()
