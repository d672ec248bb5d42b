"""`--middleware kvkeep.vllm.route.CachedTokens` lets a router ask vLLM's server how much of a prompt the cluster has.

The answer is for this server's tenant and key space, and the salt that the caller gives. So it tells no more than the
`cached_tokens` of a completion would. It loads nothing, and counts as no use or miss.
"""

from typing import Annotated, Any

from fastapi import HTTPException, Request
from pydantic import BaseModel, ConfigDict, Field

from .calls import MATCH_METHOD

#: vLLM asks for its API key under `/v1`.
PATH = "/v1/kvkeep/cached_tokens"


class Question(BaseModel):  # type: ignore[misc]
    # A misspelt salt would be answered for no salt.
    model_config = ConfigDict(extra="forbid", strict=True)

    prompt: list[Annotated[int, Field(ge=0, lt=2**63)]]
    model: str | None = None
    cache_salt: str | None = None


async def cached_tokens(question: Question, request: Request) -> dict[str, int]:
    models, engine = request.app.state.openai_serving_models, request.app.state.engine_client
    lora = models.lora_requests.get(question.model)
    if question.model is not None and not lora and not models.is_base_model(question.model):
        raise HTTPException(404, "This server has no such model")
    if len(question.prompt) > engine.model_config.max_model_len:
        raise HTTPException(400, "The prompt is longer than the model allows")
    try:
        tokens = await engine.engine_core.call_utility_async(MATCH_METHOD, question.prompt, question.cache_salt, lora)
    except Exception as error:
        raise HTTPException(503, "This server runs without kvkeep's cache") from error
    return {"cached_tokens": tokens}


class CachedTokens:
    """It only adds a route, since a middleware that answered by itself would come before vLLM's check of the key."""

    def __init__(self, app: Any) -> None:
        self._app, self._has_route = app, False

    async def __call__(self, scope: Any, receive: Any, send: Any) -> None:
        if not self._has_route:
            self._has_route = True
            scope["app"].add_api_route(PATH, cached_tokens, methods=["POST"])
        await self._app(scope, receive, send)
