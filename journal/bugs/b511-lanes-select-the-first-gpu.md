# B511: every rank's lanes would have made a CUDA context on GPU 0

**Found by** reading torch's `cuda.stream`. One GPU can't show it, and no run on several has been made.

**How it showed.** It has not. A context takes about 0.5 GiB, and vLLM 0.36 may leave rank 0 only 1 GiB.

**Cause.** A new thread is on GPU 0, and leaving a stream selects the thread's earlier device again.

**Fix.** Each lane's thread selects its own GPU as it starts.

**Test.** `test_the_lanes_touch_no_other_gpu` in `test_pages.py`, on the model of CUDA, which now keeps a device for each thread.

**Cost.** None.
