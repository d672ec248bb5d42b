# B22: salts that were not strings collided (transformers)

- **Found by** an independent test of the SGLang and transformers adapters (model-run).
- **How it showed.** Two users' `SecretStr` salts were one, and each hit the other's prompts.
- **Cause.** `Keyspace.narrow` took the `repr` of any value that JSON lacks.
- **Fix.** A salt must be a `str`. `narrow` takes only types that it can spell out, and raises on the rest.
- **Test.** `test_a_salt_must_be_text` (test_transformers_origin.py).
- **Cost.** A caller that passed a number or `None` must pass a string.
