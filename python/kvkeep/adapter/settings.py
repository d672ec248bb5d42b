"""The options that every adapter takes."""

from __future__ import annotations

import math
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, fields
from typing import Any

from .. import Client
from .harmless import parse_harmless
from .identity import Unsupported
from .inheritance import parse_pairs

_WEEK_S = 7 * 24 * 3600
#: The most seconds of each option that is a time.
_LONGEST = {"timeout": 3600, "lookup_timeout": 3600, "ttl": math.inf, "keep": _WEEK_S, "max_request_keep": _WEEK_S}
#: The masters refuse a put of more.
_MOST_COPIES = 8


@dataclass(frozen=True)
class Settings:
    masters: Sequence[str]
    tenant: str = "default"
    credentials: str | None = None
    model_id: str | None = None
    harmless: Sequence[str] = ()
    timeout: float = 5.0
    lookup_timeout: float = 0.5
    copies: int = 1
    ttl: float | None = None
    #: Each `ttl` counts from the last use, so a conversation in use never expires. It is off because a retention rule
    #: may count from the first save. Set it where the rule counts from the last use. See
    #: journal/renewing-a-time-to-live.md.
    renew_ttl: bool = False
    keep: float | None = None
    #: The longest keep that a caller of a vLLM server may ask for, if that is more than `keep`.
    max_request_keep: float | None = None
    encrypt: bool = True
    #: Stores a chunk in parts, by KV head. Off, a rank makes one object of it, and shares only at equal parallelism.
    share_across_tp: bool = True
    disk: str | None = None
    disk_size: int | str | None = None
    listen: str | None = None
    advertise: str | None = None
    local_cache: str | None = None
    local_cache_size: int | str | None = None
    serve_peers: bool = True
    rack: str | None = None
    trace: str | None = None
    #: Tells routers of saves in the cluster too, so that they can expect a short prefill. It is off because they credit
    #: only this server, though any could load those blocks. Set it for a router that weighs storage low, and plans by
    #: the prefill that is left. See journal/routers.md.
    announce_saves: bool = False
    #: As `Inheritance` takes it.
    inherit: str | Sequence[str] = ()
    #: Read by `Release`, before the adapter is imported.
    try_release: str | Sequence[str] | None = None
    #: Caches what only a GPU can test: quantised models, vLLM's context parallelism and ring buffers, and DeepSeek V4
    #: in SGLang. It is off until a GPU has run them, and since a quantised layer can hide a NaN that has spoilt state.
    #: Set it once `kvkeep.qualify` passes, if no NaN can arise. See journal/current-models.md and engines-contract.md.
    experimental: bool = False
    #: The options that the user set. A timeout among them is kept to, whatever recomputing would cost.
    given: frozenset[str] = frozenset()

    @classmethod
    def parse(cls, options: Mapping[str, Any]) -> Settings:
        """Reads an engine's JSON. A misspelt option is refused: it could be the tenant."""
        known = [option.name for option in fields(cls) if option.name != "given"]
        if unknown := sorted(set(options) - set(known)):
            raise Unsupported(f"unknown option {unknown[0]!r}; the options are {', '.join(known)}")
        options = {name: value for name, value in options.items() if value is not None}
        masters = options.get("masters")
        if isinstance(masters, str | os.PathLike):
            parts = os.path.expanduser(masters).split(",")
            masters = [address.strip() for address in parts if address.strip()]
        if not masters:
            raise Unsupported('set "masters" to the path of the cluster file, or to its line, "ID@host:port,…"')
        settings = cls(**{**options, "masters": masters, "given": frozenset(options)})
        parse_harmless(settings.harmless)
        parse_pairs(settings.inherit)
        for name in _LONGEST:
            if mistake := mistaken_seconds(name, options.get(name)):
                raise Unsupported(mistake)
        if settings.keep and settings.ttl and settings.keep > settings.ttl:
            raise Unsupported('"keep" is longer than "ttl", so every keep would be declined')
        if type(settings.copies) is not int or not 1 <= settings.copies <= _MOST_COPIES:
            raise Unsupported(f'"copies" must be a whole number from 1 to {_MOST_COPIES}, not {settings.copies!r}')
        for name in ("serve_peers", "encrypt", "renew_ttl", "share_across_tp", "announce_saves", "experimental"):
            if not isinstance(options.get(name, False), bool):
                raise Unsupported(f'"{name}" must be true or false, not {options[name]!r}')
        for name in ("listen", "advertise"):
            if name in options and "disk" not in options and "local_cache" not in options:
                raise Unsupported(f'"{name}" needs "disk" or "local_cache"')
        for name, needed in (
            ("disk_size", "disk"),
            ("local_cache_size", "local_cache"),
            ("local_cache", "local_cache_size"),
        ):
            if name in options and needed not in options:
                raise Unsupported(f'"{name}" needs "{needed}"')
        return settings

    def require_experimental(self, what: str) -> None:
        if not self.experimental:
            raise Unsupported(f'caching {what} has yet to run on a GPU. To try it, set "experimental": true')

    def connect(self, rank: int | None = 0) -> Client:
        """A client for the engine's process of this `rank`, or with None for one that saves nothing.

        All ranks share the local cache. A disk file and a port have one owner, so rank N lends `<disk>.N`, and serves
        N ports further on. A process without a rank has no port of its own, so it serves peers only if any will do.
        """
        options: dict[str, Any] = {"tenant": self.tenant, "timeout": self.timeout, "credentials": self.credentials}
        if self.local_cache is not None:
            options |= {"local_cache": self.local_cache, "local_cache_size": self.local_cache_size}
            has_port = rank is not None or (self.listen, self.advertise) == (None, None)
            options["serve_peers"] = self.serve_peers and has_port
        if self.disk is not None and rank is not None:
            options |= {"disk": f"{self.disk}.{rank}" if rank else self.disk, "disk_size": self.disk_size}
        if rank is not None:
            options |= {"listen": _shift_port(self.listen, rank), "advertise": _shift_port(self.advertise, rank)}
        return Client(list(self.masters), rack=self.rack, encrypt=self.encrypt, renew_ttl=self.renew_ttl, **options)


def mistaken_seconds(name: str, seconds: Any) -> str | None:
    """What is wrong with this value of an option that is a time, if anything."""
    is_number = isinstance(seconds, (int, float)) and not isinstance(seconds, bool)
    # The client counts in nanoseconds.
    if seconds is None or (is_number and 0 < round(seconds, 9) <= _LONGEST[name]):
        return None
    allowed = "a positive number of" if name == "ttl" else f"0 to {_LONGEST[name]}"
    return f'"{name}" must be {allowed} seconds, not {seconds!r}'


def _shift_port(address: str | None, by: int) -> str | None:
    """Port 0, which asks for any, stays. So does a malformed address, for the client to refuse."""
    host, _, port = (address or "").rpartition(":")
    return f"{host}:{int(port) + by}" if port.isdecimal() and int(port) else address
