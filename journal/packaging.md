# One wheel with an extension and a program

The `kvkeep` command used to be a Python entry point into the extension. So the extension linked every tool, and a master
started that way ran without mimalloc.

maturin puts either an extension or a program in a wheel. setuptools-rust does both, but the package is promised to build
with maturin. maturin's data folder needs the program copied into the tree first, which leaves a stale one behind. So a
small build backend runs maturin twice with the same flags and moves the program across. Both files then pass maturin's
manylinux check, linked by Zig against glibc 2.28.

The image is built from scratch, with the build machine's glibc, so that building and testing it needs no registry.

## Testing the chart without a kubelet

Rendering the chart and starting its commands would not show whether the masters' names resolve before they are ready,
or whether a rollout waits properly. Real controllers decide both. So the test runs them, and replaces only the kubelet:
names come from real endpoint slices, and readiness from the chart's own probes.
