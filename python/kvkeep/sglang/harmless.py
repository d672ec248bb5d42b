"""The settings of SGLang that are left out of the keys. Any other setting keeps two servers apart.

Each decides where a server runs, how much it holds, what it reports, or which token follows from given logits. Some
also decide how requests are batched, which moves the last bits of the state just as a server's other requests do. None
is left out for its group alone: SGLang files `forward_hooks` under observability.
"""

from __future__ import annotations

from ..adapter.harmless import HARMLESS_VARIABLES, HUB_CONFIG, Harmless, fields_of

_ARGUMENTS = (
    # The weights count by the tensors in memory, and so do LoRA adapters.
    """model_path revision *load_format download_dir model_checksum trust_remote_code context_length weight_version
    weight_loader_* weight_cache_* remote_instance_* modelexpress_config startup_weight_load_mode checkpoint_*
    delete_ckpt_after_loading decrypted_*_file speculative_draft_model_path speculative_draft_model_revision lora_paths
    max_lora_rank max_*_loras device_lora_eviction_policy lora_drain_wait_threshold""",
    # Addresses, devices and roles.
    """host port *_port dist_init_addr dist_timeout nnodes node_rank base_gpu_id gpu_id_step numa_node use_ray
    *_ib_device disaggregation_* enable_pd_role_switch num_reserved_decode_tokens optimistic_prefill_attempts
    encoder_*urls load_balance_method *watchdog_timeout sleep_on_idle gc_* custom_sigquit_handler""",
    "dp_size disable_radix_cache mm_feature_transport enable_dynamic_chunking",
    # The server's front, and sampling.
    """served_model_name *api_key ssl_* enable_ssl_refresh grpc_* *http2* fastapi_root_path sidecar* *tokenizer*
    *warmup* *chat_template* completion_template file_storage_path reasoning_parser tool_* *stream_interval
    stream_response_* incremental_streaming_output enable_cache_report enable_response_store allow_auto_truncate
    constrained_json_* grammar_backend random_seed sampling_* preferred_sampling_params enable_custom_logit_processor
    *watermark* allowed_*media_* allow_*_media_* media_url_* limit_mm_data_per_request mm_*_worker_num
    mm_preprocess_cache_size_mb""",
    # Logs, metrics and traces.
    """log_* *_log_* *metric* bucket_* *_buckets crash_dump_folder enable_request_time_stats_logging kv_events_config
    load_snapshot_publish_interval load_publish_endpoint enable_trace trace_modules otlp_* stat_loggers""",
    # Memory, caches and batches. `pools` covers the layout of a page.
    """mem_fraction_static max_total_tokens *max_running_requests* max_queued_requests max_mamba_cache_size
    *swa_full_tokens_ratio* mamba_full_memory_ratio enable_hierarchical_cache *radix_eviction_policy*
    hicache_host_memory_* hicache_io_backend hicache_mem_layout hicache_ratio hicache_size hicache_mamba_size
    hicache_storage_* hicache_write_policy
    enable_memory_saver *_cpu_backup chunked_prefill_size max_prefill_tokens prefill_max_requests enable_mixed_chunk
    schedule_* *priority* *prefill_delayer* prefill_decode_interval* retraction_policy disable_overlap_schedule
    num_continuous_decode_steps scheduler_recv_interval pp_max_micro_batch_size pp_async_batch_depth""",
    # A CUDA graph replays the same kernels. How far a draft guesses changes no accepted token's state.
    """*cuda_graph* enable_cudagraph_gc torch_compile_max_bs speculative_num_* speculative_eagle_topk
    speculative_accept_*""",
)

_VARIABLES = (
    *HARMLESS_VARIABLES,
    "SGLANG_RUN_ID SGLANG_DISAGG* SGLANG_HICACHE_* SGLANG_OTLP_* SGLANG_PROFILE_* SGLANG_ZMQ_*",
    "MOONCAKE_* SGLANG_MOONCAKE_CUSTOM_MEM_POOL SGLANG_TORCH_PROFILER_DIR SGLANG_LOG_*",
    "SGLANG_*_CACHE_SIZE_MB SGLANG_*_CACHE_MB SGLANG_*NUMA_BIND* SGLANG_SET_CPU_AFFINITY SGLANG_USE_MODELSCOPE",
    "SGLANG_BLOCK_NONZERO_RANK_CHILDREN SGLANG_IS_FIRST_RANK_ON_NODE SGLANG_ALLOW_OVERWRITE_LONGER_CONTEXT_LEN",
    "SGLANG_DP_RANK SGLANG_BUILD_* SGLANG_IMAGE_TAG",
)

#: What layers copy from the settings above.
_MODULES = fields_of("Module", "*name_or_path max_*")

HARMLESS = Harmless(HUB_CONFIG, *(fields_of("ServerArgs", names) for names in _ARGUMENTS), *_VARIABLES, _MODULES)

#: Tensors that SGLang's own modules fill as they run, hold adapters' slots in, or make as long as the longest sequence.
SCRATCH = Harmless(
    fields_of(
        "Module", "*buffer* *workspace* *scratch* *cache* *_buf expert_load* freqs_cis cos sin position_* lora_*"
    ),
    fields_of("BaseLayerWithLoRA", "*"),
)
