"""Real transformers workers, each in a process of its own. Make them all before the cluster."""

import multiprocessing
import traceback

import _rig
import torch
import transformers.models.llama.modeling_llama
from harness import tiny_model, tokens

from kvkeep.transformers import PrefixCache

FORK = multiprocessing.get_context("fork")


def work(pipe, threads, prepare):
    model = tiny_model(hidden_size=512, intermediate_size=2048)
    torch.set_num_threads(threads)
    prepare and prepare(model)
    while True:
        command, argument, terms = pipe.recv()
        result = None
        if command == "open":
            cache = PrefixCache(model, **argument)
        elif command == "close":
            cache.close()
        elif command == "load":
            result = cache.load(tokens(argument, 400)).get_seq_length()
        elif command == "save":
            past = cache.load(ids := torch.tensor([tokens(argument, 400)]))
            model.generate(ids, past_key_values=past, max_new_tokens=1, do_sample=False)
            result = cache.save(ids, past, **terms)
        pipe.send(result)


class Worker:
    def __init__(self, threads, prepare=None):
        self.pipe, theirs = FORK.Pipe()
        self.process = FORK.Process(target=work, args=(theirs, threads, prepare), daemon=True)
        self.process.start()
        theirs.close()

    def send(self, command, argument=None, **terms):
        self.pipe.send((command, argument, terms))

    def __call__(self, *args, **terms):
        self.send(*args, **terms)
        return self.pipe.recv()
