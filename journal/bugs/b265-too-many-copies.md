# B265: an adapter took `"copies": 9`, and then saved nothing

**Found by** an independent test of the connectors (model-run), by reading. Another showed each save ending in an internal error.

**Cause.** The adapters checked only the lower bound. The masters refuse a put of over 8 copies.

**Fix.** The option is refused at the start, as other bad values are.

**Test.** A case of `test_core.py`'s bad options. With the bound taken out, it fails.
