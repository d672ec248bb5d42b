# B34: private keys were printed, and a get made a setuid-root file

**Found by** independent tests of tenants and credentials, and of others' leads (model-run).

**How it showed.** A credential that had lost its line breaks, or was given in place of its path, appeared whole in logs and errors. Root's `kvkeep get` turned a
user's setuid file into root's.

**Cause.** The rest of the first line was quoted as the version, and any path was printed. `--help` showed the variable's value, and a settings file's error
its line. The new file took the old one's mode and not its owner.

**Fix.** Only a number is quoted as a version. A path that looks like a file's contents is not shown, nor is the variable, and a settings error gives a line's
number. A replaced file keeps its owner where that is allowed, and never setuid or setgid.

**Tests.** `test_no_error_or_help_quotes_a_private_key` and `a_get_keeps_a_files_owner_and_mode_but_not_its_setuid_bit`.

**Cost.** A path of over 512 bytes, or with five dashes in a row, is left out of errors too.
