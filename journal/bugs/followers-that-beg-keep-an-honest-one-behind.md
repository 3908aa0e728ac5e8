# Followers that beg keep an honest one behind

- **Bug:** 13210
- **State:** open
- **Found by:** a model that read the changed tests
- **Tests:** `TestAFollowerAmongNineThatBegKeepsUpAtTheFullLoad`

**How it shows.** Nine of a region's ten followers withhold their slices, and tell the gateways that they are starved. At a quarter of the load the honest one keeps up. At the full load it falls behind.

**Cause.** The gateways cannot tell the ten apart, so each gets an equal part of what their uplinks can spare. Ten copies are 60 MB/s, and the three validators can spare about 40.

**Why it stays.** [No protocol can do better](../pulling.md) with those links: the liars can copy whatever an honest follower would report. The operator can revoke their tickets.
