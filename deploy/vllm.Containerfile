# vLLM with kvkeep's connector. It needs no Rust: the context is dist/, where scripts/package leaves the wheel.
ARG VLLM=docker.io/vllm/vllm-openai:v0.32.0
FROM $VLLM
COPY kvkeep-*.whl /tmp/
RUN python3 -m pip install --no-index /tmp/kvkeep-*.whl
