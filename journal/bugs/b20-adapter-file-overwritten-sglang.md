# B20: one LoRA adapter's state was saved as another's (SGLang)

- **Found by** an independent test of the SGLang and transformers adapters (model-run).
- **How it showed.** A new adapter was copied over a loaded one's file. Another server with the old adapter then answered from the new one's state.
- **Cause.** SGLang keeps the tensors mapped from the file, and reads them again whenever the adapter gets a slot. The backend hashed them once.
- **Fix.** The backend replaces the tensors with copies as soon as the adapter is loaded, and hashes those. An adapter that had a slot before
  the backend was attached may differ from its file, so it gets a random name.
- **Test.** `test_an_adapter_stays_what_it_was_when_its_file_is_overwritten` (test_sglang_server.py).
- **Cost.** Loaded adapters take memory that the kernel can't drop, and are hashed when loaded, not at their first request.
