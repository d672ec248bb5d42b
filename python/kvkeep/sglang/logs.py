"""SGLang logs a page's hash at each failed load. With the model, that would open the page without its salt."""

from __future__ import annotations

import logging
import re


def shorten_hashes() -> None:
    logging.getLogger("sglang.srt.managers.cache_controller").addFilter(_shorten)


def _shorten(record: logging.LogRecord) -> bool:
    record.msg = re.sub("([0-9a-f]{12})[0-9a-f]{52}", r"\1", str(record.msg))
    return True
