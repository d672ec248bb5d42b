"""A hook that changes every token's state, in the form that SGLang's `--forward-hooks` takes."""


def scale_output(config):
    return lambda module, inputs, output: output * config["factor"]
