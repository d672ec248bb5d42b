"""Runs `python -m kvkeep.qualify` as an operator would."""

import os
import subprocess
import sys


def qualify(*command, env):
    """Its exit code, and its lines."""
    words = ["nice", "-n", "5", sys.executable, "-m", "kvkeep.qualify", "--tokens", "512", "--disk-size", "128MiB"]
    done = subprocess.run([*words, *command], env=os.environ | env, capture_output=True, text=True, check=False)
    print(done.stdout, done.stderr)
    return done.returncode, done.stdout.splitlines()
