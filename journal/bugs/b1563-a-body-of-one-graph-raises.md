# B1563: a model whose body was compiled as one graph still raised (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** With `model.model = torch.compile(model.model, fullgraph=True)`, a call with kvkeep's cache raised the compiler's error.

**Cause.** B1215's fix looked only at the outermost module and the guarded ones.

**Fix.** It looks at each module that holds a guarded one.

**Test.** `test_a_model_that_is_one_graph_hits_and_stays_compiled_for_other_calls`.

**Cost.** Each `load` walks the modules once more.
