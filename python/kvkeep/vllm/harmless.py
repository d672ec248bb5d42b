"""The settings of vLLM that are left out of the keys. Any other setting keeps two servers apart.

Each decides where a server runs, how much it holds, what it reports, or which token follows from given logits. Some
also decide how requests are batched, which moves the last bits of the state just as a server's other requests do.
"""

from __future__ import annotations

from ..adapter.harmless import HARMLESS_VARIABLES, HUB_CONFIG, Harmless, fields_of

_CONFIGURATION = (
    HUB_CONFIG,
    fields_of(
        "VllmConfig",
        """instance_id shutdown_timeout performance_mode kv_transfer_config kv_events_config ec_events_config
        observability_config logging_config profiler_config watchdog_config structured_outputs_config reasoning_config
        watermark_config weight_transfer_config offload_config aux_output_config""",
    ),
    # The weights count by their contents, and overrides by their result. `identity` adds the longest sequence.
    fields_of(
        "ModelConfig",
        """model model_weights hf_config_path revision served_model_name hf_token hf_overrides trust_remote_code
        *max_model_len tokenizer* skip_tokenizer_init allowed_*media_* renderer_num_workers seed
        *generation_config max_logprobs logprobs_mode logits_processors return_sampling_mask use_fp64_gumbel
        masked_token_ids enable_sleep_mode sleep_* enable_cumem_allocator enable_nccl_comm_suspend _hf_revision
        _supports_multimodal_inputs_cache""",
    ),
    # Media count by the tensors that the processor made of them. `identity` adds whether any are allowed.
    fields_of(
        "MultiModalConfig",
        """limit_per_prompt media_io_kwargs mm_processor_cache_* mm_shm_cache_* mm_tensor_ipc mm_ipc_gpu_memory_gb
        skip_mm_profiling interleave_mm_strings enable_mm_embeds""",
    ),
    fields_of("LoadConfig", "download_dir safetensors_* use_tqdm_on_load release_weight_page_cache shuffle_*_files"),
    fields_of(
        "CacheConfig",
        """gpu_memory_utilization kv_cache_memory_bytes num_gpu_blocks* num_cpu_blocks kv_cache_size_tokens
        kv_cache_max_concurrency kv_offloading_* *extensible_kv_cache* enable_prefix_caching prefix_caching_hash_algo
        prefix_cache_retention_interval hash_block_size cache_hit_alignment_tokens user_specified_*
        _block_size_resolved""",
    ),
    fields_of(
        "SchedulerConfig",
        """max_num_* max_async_kv_loads_per_step encoder_cache_size long_prefill_token_threshold* enable_chunked_prefill
        disable_chunked_mm_input policy watermark scheduler_reserve_full_isl prefill_schedule_interval stream_interval
        async_scheduling* pp_microbatch_min_tokens *prefill_hold* cache_aware_admission_*""",
    ),
    # Data-parallel replicas hold the same state, however they spread their experts.
    fields_of(
        "ParallelConfig",
        """*data_parallel_* dp_sync_interval rank node_rank nnodes master_addr master_port _coord_store_port
        _api_process_* distributed_executor_backend ray_* placement_group *numa_bind* assigned_physical_gpu_ids
        *_timeout_seconds max_parallel_loading_workers *fault_tolerance* disable_nccl_for_dp_synchronization
        disable_custom_all_reduce enable_expert_parallel enable_ep_weight_filter *eplb* expert_placement_strategy
        *all2all_backend* *elastic_ep* enable_dbo dbo_* ubatch_size""",
    ),
    # A CUDA graph replays the same kernels. The last fields are the compiler's records of its work.
    fields_of(
        "CompilationConfig",
        """*cudagraph* *_capture_sizes splitting_ops compile_sizes compile_ranges_endpoints *cache_dir debug_dump_path
        compile_cache_save_format *compilation_time traced_files *abled_custom_ops static_forward_context
        static_all_moe_layers""",
    ),
    "QuantizationConfig.*#order",
    fields_of("KernelConfig", "enable_*_warmup"),
    fields_of("LoRAConfig", "max_loras max_cpu_loras max_lora_rank default_mm_loras specialize_active_lora"),
    fields_of(
        "SpeculativeConfig",
        """model revision max_model_len num_speculative_tokens* rejection_sample_method draft_sample_method
        draft_temperature_scale""",
    ),
    fields_of("ECTransferConfig", "engine_id ec_ip ec_port ec_buffer_* ec_role ec_connector_extra_config"),
)

_VARIABLES = (
    *HARMLESS_VARIABLES,
    "CUDA_VISIBLE_DEVICES CUDA_HOME LD_LIBRARY_PATH LOCAL_RANK *_COLOR S3_* AZURE_STORAGE_* MOONCAKE_* VLLM_MOONCAKE_*",
    "VLLM_DP_* VLLM_RAY_* VLLM_P2P_* VLLM_DIST_IDENT VLLM_WORKER_MULTIPROC_METHOD VLLM_ENABLE_V1_MULTIPROCESSING",
    "VLLM_CPU_KVCACHE_SPACE VLLM_CPU_OMP_THREADS_BIND VLLM_CPU_NUM_OF_RESERVED_CPU VLLM_*_BUFFER_SIZE* VLLM_MEDIA_*",
    "VLLM_CONFIG_ROOT VLLM_RPC_BASE_PATH VLLM_ASSETS_CACHE VLLM_LORA_RESOLVER_* VLLM_*_SHM_BUFFER_NAME",
    "VLLM_LOG_* VLLM_LOGGING_* VLLM_DEBUG_LOG_* VLLM_DISABLE_LOG_LOGO",
    "VLLM_*USAGE_* VLLM_DO_NOT_TRACK VLLM_CONFIGURE_LOGGING VLLM_PROCESS_NAME_PREFIX VLLM_BUILD_* VLLM_IMAGE_TAG",
    "VLLM_SERVER_DEV_MODE VLLM_ALLOW_RUNTIME_LORA_UPDATING VLLM_ALLOW_INSECURE_SERIALIZATION",
    "VLLM_ALLOW_LONG_MAX_MODEL_LEN VLLM_DISABLE_COMPILE_CACHE VLLM_KV_EVENTS_* VLLM_USE_MODELSCOPE",
    # What the launchers write, and the server's front: its limits on requests, and how it parses and samples.
    "VLLM_*RUST_FRONTEND* VLLM_OMP_NUM_THREADS_SET_BY_VLLM VLLM_ELASTIC_EP_* VLLM_KEEP_ALIVE_ON_ENGINE_DEATH",
    "VLLM_HTTP_* VLLM_MAX_MEDIA_* VLLM_MAX_STOP_* VLLM_MAX_*BAD_WORDS* VLLM_MAX_N_SEQUENCES",
    "VLLM_MAX_COMPLETION_PROMPTS VLLM_ENABLE_RESPONSES_API_STORE VLLM_SKIP_MODEL_NAME_VALIDATION",
    "VLLM_USE_FLASHINFER_SAMPLER VLLM_XGRAMMAR_CACHE_MB",
    "VLLM_ENABLE_SCALE_OUT_ENDPOINTS VLLM_RANDOMIZE_DP_DUMMY_INPUTS VLLM_MEMORY_PROFILER_ESTIMATE_CUDAGRAPHS",
    # Deployments set the first three, which vLLM does not read. `identity` adds the plug-ins that the last leaves out.
    "VLLM_VERSION VLLM_ENDPOINT VLLM_USE_V1 VLLM_PLUGINS",
    # A host's cards, and how bytes travel between them. DeepEP's other variables choose data types and reductions.
    "VLLM_GPU_NIC_PCIE_MAPPING VLLM_NIC_SELECTION_VARS VLLM_SKIP_P2P_CHECK VLLM_NCCL_*_PATH VLLM_CUDART_SO_PATH",
    "VLLM_*CUDA_COMPATIBILITY* VLLM_DEEPEP_*_FORCE_INTRA_NODE VLLM_DEEPEP_*_USE_MNNVL VLLM_DEEPEP_V2_PREFER_OVERLAP",
    "VLLM_DEEPEP_V2_ALLOW_HYBRID_MODE VLLM_MQ_MAX_CHUNK_BYTES_MB VLLM_MSGPACK_* MAX_JOBS NVCC_THREADS VERBOSE",
)

#: What layers copy from the settings above, and whether the compiler found its cache.
_MODULES = fields_of(
    "Module",
    """*name_or_path max_* *num_spec* enable_chunked_prefill dp_* ep_* *_expert_start *_expert_end *local*_experts
    intermediate_size_per_partition* compiled first_compile was_aot_compile_fn_loaded_from_disk""",
)

HARMLESS = Harmless(*_CONFIGURATION, *_VARIABLES, _MODULES)
