# A table with a damaged index was salvaged as empty

**State:** fixed
**Cost:** the program links LZ4, which RocksDB already needs. A salvage holds such a table in memory, and needs room for a copy

Known from the manual, which listed it as a limit. With the shard's other disks sound, nothing was lost. Otherwise one bad sector could cost 64 MiB of positions.

**Cause.** RocksDB cannot open a table without its footer, its properties and its index, and the salvage read tables only through RocksDB.

**Fix.** The data blocks come first in the file, and each is followed by its checksum. So a block's end is the first place where that fits.
The salvage copies the blocks that it finds to a new table. It stops at a damaged one, as it cannot find the start of the next.

**Tests.** `DamagedDisk.ATableThatHasLostItsIndexAndFooterLosesNoPosition`. `ATableSurvivesDamageAnywhere` allowed half the positions to be lost, and now allows none.
