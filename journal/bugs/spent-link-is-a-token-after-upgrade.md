# After the upgrade, a link that 0.6.0 had spent was a valid token

**State:** fixed
**Cost:** a store's first `raise-format` reads all of it, after the store serves again. Nodes hold the list in memory and in their `data` folder. Until a store has the list, each edge and studio asks for it once a second

Found by a reader, and shown by an independent tester (both models). A spent link from a browser's history read and changed its student's places.

**Cause.** Since 0.7.0 a link says that it is one, and no other token is looked up. A link of 0.6.0 has the claims of any other token. Only the changelog told operators to retire the key.

**Fix.** `raise-format` gathers the store's records of used links into a list of a few pages, which edges and studios read once. A bare token on it is refused.
Refusing every token from before the upgrade would have stopped pages' own players. Looking each one up, as 0.6.0 did, lets its first request through.

**What is left.** A backup of 0.6.0 that is restored into a new store brings no list, so retire the key then.

**Test.** `SignIns.ATokenThatAnEarlierReleaseSpentAsALinkOpensNothingOnceTheFormatIsRaised`.
