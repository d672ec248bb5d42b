"""LMCache labels its metrics with each request's salt. With the tokens, that would open encrypted objects."""

from __future__ import annotations

import dataclasses
import functools
from collections.abc import Callable
from typing import Any

from opentelemetry.sdk.metrics._internal.measurement_consumer import SynchronousMeasurementConsumer

from ..adapter.intercept import intercept
from .salts import shown_salt


@functools.cache
def shorten_salts() -> None:
    intercept(SynchronousMeasurementConsumer, "consume_measurement", _consume)


def _consume(consume: Callable[..., None], consumer: Any, measurement: Any) -> None:
    if salt := (labels := measurement.attributes or {}).get("cache_salt"):
        measurement = dataclasses.replace(measurement, attributes={**labels, "cache_salt": shown_salt(salt)})
    consume(consumer, measurement)
