# A key of the operator's own that looks cut short stops an upgraded node

**State:** partly fixed
**Cost:** an upgrade step

An independent tester (a model) found it, in trying the latest fixes. It is the price of [refusing cut keys](cut-key-file-taken.md). The changelog now has the step, and the error names the line to add. The script still shows the refusal.
