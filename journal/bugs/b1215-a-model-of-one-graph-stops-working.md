# B1215: a model that was compiled with `fullgraph=True` stopped working (transformers)

**Found by** an independent test of the transformers adapter (model-run).

**How it showed.** After the constructor, a call with no cache hit the limit on recompilations. A call with one raised the compiler's error.

**Cause.** The trial ran seven new shapes through the compiled `forward`, and the guards break the graph.

**Fix.** The trial runs uncompiled. So does a call with a cache of kvkeep's, if its graph may not break.

**Test.** `test_a_model_that_is_one_graph_hits_and_stays_compiled_for_other_calls`.

**Cost.** Those calls lose the compiler's speed.
