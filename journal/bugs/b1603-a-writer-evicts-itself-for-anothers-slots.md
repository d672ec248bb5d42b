# B1603: a tenant evicted itself in an index that another had filled

**Found by** an independent test of this round's fixes (model-run).

**How it showed.** A tenant of large objects kept a third of them, while another held twice its share of the slots.

**Cause.** The fix of B1506 judged the writer by bytes when slots ran short, and came before the tenants that were over their shares.

**Fix.** It judges by what runs short, and only when no tenant is over.

**Test.** `large_objects_do_not_make_way_for_another_tenants_small_ones_in_a_full_index`.

**Cost.** None.
