# One odd entry voided the platform's key set

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The scripts are `one-odd-key-voids-key-set` and `odd-key-voids-key-set`. An entry with
`"alg": null` made every launch fail.

**Cause.** Reading a field that was no text threw, and one `catch` covered all entries.

**Fix.** Only an entry's texts and whole numbers are kept, so null is an unset field. That also ends a crash on a deeply nested
entry, which was written out recursively.

**Tests.** `Platform.MayWriteAKeysUnsetFieldsAsNull` failed before the fix, and
`Platform.MayListEntriesThatAreNotUnderstoodBesideAGoodKey` crashed.

**Scripts.** `one-odd-key-voids-key-set` exits 0, and its control 0. `odd-key-voids-key-set` exits 0, and its control 0.
