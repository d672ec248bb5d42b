# B1725: copies shared a rack, and `status` did not say so

**Found by** a model's reading of the code.

**How it showed.** In two stories, `too_few_racks` was missing. In one, the objects were put while only one rack was in service. In the other, the problem ended when one of ten such objects was removed.

**Cause.** Puts were checked only while there were several racks. And the primary remembered one object for them all.

**Fix.** A put with several copies is always checked. When the remembered object is mended or gone, an audit looks for another.

**Test.** `copies_that_are_put_in_the_one_rack_that_is_left_are_reported` and `copies_that_share_a_rack_are_reported_until_the_last_of_them_has_gone`.

**Cost.** One more audit each time.
