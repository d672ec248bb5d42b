# B26: a streaming session's second turn ended the server (SGLang)

- **Found by** an independent test of the SGLang and transformers adapters (model-run).
- **How it showed.** The scheduler died with a `TypeError`, only with a storage backend attached.
- **Cause.** SGLang's storage prefetch hands the session's stand-in node to the tree.
- **Fix.** A turn that borrows its session's state skips the prefetch. Two more ways to end the server, found by reading, are closed: the backend's timing of
  batches could raise into the scheduler, and a load could outlast the 60 s for which a flush waits. Neither has a test.
- **Test.** `test_a_streaming_session_loads_its_first_turn_and_goes_on` (test_sglang_server.py).
- **Cost.** A session's later turns load nothing, and `timeout` counts up to 30 s.
