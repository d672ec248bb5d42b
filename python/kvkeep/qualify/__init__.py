"""`python -m kvkeep.qualify`: tries an engine's release on a staging machine, before a fleet sets `try_release`."""
