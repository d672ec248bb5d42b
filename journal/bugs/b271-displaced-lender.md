# B271: a displaced lender handed over nothing

**Found by** an independent test of the fixes for swapped disk files (model-run).

**How it showed.** A lender's original lingered for its clone, and all 50 later objects still missed.

**Cause.** A lingering disk served only nodes, and a lender copies as its tenant.

**Fix.** A lent disk that lingers serves its tenant.

**Test.** `a_displaced_disk_serves_only_its_successors_copying_until_it_is_dismissed`.

**Cost.** None. No lookup names its address.
