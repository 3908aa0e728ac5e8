# An old claim of a flood hid a later one

- **Bug:** 236
- **State:** fixed
- **Found by:** the test of [bug 235](no-flood-was-proved-after-outages-in-a-row.md)
- **Tests:** `TestAnOldClaimHidesNoLaterOne`

**How it showed.** Three validators that had been frozen through an outage learned of a flood 8 to 15 s after it. Three lawful posts were passed over four times.

**Cause.** They read several claims of each peer at once, and took only the first, since a peer may seldom claim. They fetched as many posts as that named, which by then proved nothing.

**Fix.** A claim that comes too soon for a turn of its own updates the sizes in the last one.

**Cost.** None.
