"""The names that callers import beside `PrefixCache`. They need nothing of transformers."""

BLOCK_TOKENS = 128


class PrefixMismatch(ValueError):
    """A loaded prefix was given to a call that it may not belong to, and which can't be run without it."""

    def __init__(self, obstacle: str) -> None:
        super().__init__(
            f"kvkeep: the loaded prefix can't be used in a call with {obstacle}. "
            "Pass the whole prompt to `generate`, or call the model without this cache"
        )
