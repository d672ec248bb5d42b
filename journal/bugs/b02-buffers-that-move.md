# B2: a put was saved with another tensor's bytes

**Found by** an independent test of the clients (model-run).

**How it showed.** A tensor that was sent to another process during its save was `SAVED` with freed memory, or with a later tensor's bytes. A get wrote
into freed memory. An Arrow tensor with strides, a packed quantized tensor and a `memoryview` of Python objects were all taken as plain bytes.

**Cause.** The client held the tensor and its address. A tensor owns no fixed allocation: `share_memory_`, `.data =`, `set_` and `resize_` free it. The other
buffers were believed without a look at their strides, storage or format.

**Fix.** A put copies a tensor as it begins. A get reads into memory of its own, and copies the hit to wherever the tensor is when the call ends. Each copy keeps
the GIL from the moment that it finds the address. A NumPy view of a tensor is treated as the tensor. Strides, formats and a storage's bounds are checked.

**Tests.** `tests/engines/test_tensors.py`, which crashes the old build, and in `tests/python/test_mistakes.py` `test_a_bad_buffer` and
`test_an_exporter_that_gives_strides_whatever_is_asked`.

**Cost.** One more copy of each tensor, under the GIL, and as much memory again during the call. The adapters pass spans, and pay nothing.

**What was passed over.** Holding the storage does not stop `share_memory_`, which swaps the allocation inside it. Taking the allocation away needs a private
call of recent torch. Comparing addresses at the end comes after the write to freed memory.

**What is left.** A span stays the caller's duty, as does a buffer that hides its owner, such as a ctypes array at a tensor's address.
