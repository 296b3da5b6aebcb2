# In a copied folder, nodes missed an edit for a minute

**State:** fixed
**Cost:** speed: each node looks at every description's time each 2 s, where it did each minute

An independent tester (a model) found it. Students could start a postponed lecture for 58 s.

**Cause.** A description that is copied in does not move the time of `lectures/`, so only the periodic listing found it.

**Fix.** That listing is every 2 s. A folder has nothing cheaper that every way of copying moves.

**Test.** `CatalogueScannerTest.SeesADescriptionThatIsCopiedIn`. It failed before the fix. The script and its control exit 0.
