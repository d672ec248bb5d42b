# B514: the LMCache connector raised `ImportError` under vLLM 0.36

**Found by** importing it there.

**How it showed.** vLLM did not start, where kvkeep promises to run without the cache.

**Cause.** Each release was checked alone, and LMCache 0.5.7 imports a name that vLLM 0.36 has dropped. Behind that lay a second fault. LMCache shares the KV cache by CUDA's older IPC, and vLLM 0.36 allows for that only under the name of LMCache's own connector.

**Fix.** The pair counts as tested only up to vLLM 0.35, and a connector that can't be imported is replaced by one that caches nothing, also under `try_release`. Ours declares the older IPC.

**Test.** The last in `test_vllm_newest.py`. It puts the dropped name back to reach the second fault. No GPU has run that.

**Cost.** None.
