apiVersion: v2
name: kvkeep
description: A distributed disk-backed cache for LLM attention state
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.27.0-0"
