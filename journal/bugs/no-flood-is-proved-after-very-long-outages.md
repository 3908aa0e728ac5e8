# No flood is proved after very long outages

- **Bug:** 237
- **State:** open
- **Found by:** the fix of [bug 235](no-flood-was-proved-after-outages-in-a-row.md)
- **Tests:** `TestAFloodIsProvedAfterOutagesOfAnyLength`
- **Known issue:** For ten minutes or more after outages that add up to over 19, with up to two minutes after each, a registered flood of any size can spend what its share has left unused. A lawful rollup's backlog then takes turns with it, and can be passed over by more than three honest blocks.

**How it showed.** After seven outages of 190 s, 2,000 unsaved posts at a share of one a second proved no flood.

**Cause.** A proof must be larger than any lawful backlog, and each node keeps it in memory.

**What was tried.** The limit was five minutes, and is now 20 with the minute in which clients return. Without one, a flood would take memory for as long as an outage lasts, which another promise forbids. A proof on disk was not built.

**Cost.** None.
