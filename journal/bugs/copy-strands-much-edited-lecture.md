# A second `lectures copy` left a much edited lecture behind

**State:** fixed
**Cost:** one empty object for each description that is copied

An independent tester (a model) found it, on the real programs. A teacher edited a lecture 18 times between the two runs. The second said that it may have changed in both places, and the edit that it advised was refused.

**Cause.** The only proof that the bucket's description was untouched lay in the folder's last 16 edits. A lecture from before edits were recorded had no proof at all. And the bucket takes no edit of a description that the cluster knows to be old.

**Fix.** The copy notes in the bucket which edit it brings, before it writes the description. A description that still ends with such an edit gives way to a later one. Counting the bucket's edits would not do: one edit there of an old lecture looks just like a copy.

A lecture that did change in both places, or that 0.5.0 copied over 15 edits ago, still stays behind. The advice is now to run `lectures restored` first, which hides it if the folder had closed it.

**Test.** `test_a_second_copy_brings_more_edits_than_a_description_shows_and_undoes_none` in `tests/library/test_bucket.py`. `test_a_second_copy_tells_what_it_does_not_carry_over` expected an edit in the folder alone to stay behind, and now edits in both places.
