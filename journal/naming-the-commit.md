# Naming the commit

**Problem.** c63b927 and 6b3d1a5 could not talk to each other, and both printed `0.3.0`.

Cargo rebuilds whatever depends on a build script that has run again. In `kvkeep-protocol`, beside the release's number, each commit would rebuild nearly every crate.
So the commit has a crate of its own, which only the program and the Python extension use. Servers therefore tell the primary their release, and not their commit.

- It watches `HEAD`, its reflog and its branch, but not the index. So staging a file rebuilds nothing, and there is no "dirty" mark, which would go stale.
- `git archive` and the Python source package write the commit into `commit.txt`. Any other copy says `unknown`, even inside another repository.
