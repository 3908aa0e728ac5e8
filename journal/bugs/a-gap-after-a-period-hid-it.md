# A gap after a Celestia period hid it

- **Bug:** 13303
- **State:** fixed
- **Found by:** a model's seeded test of the proxy
- **Tests:** `TestAGapJustAfterAPeriodDoesNotHideItWithEveryNodeDead`

**How it showed.** With its nodes gone, a proxy refused a period whose blocks it had, if a gap began a few blocks later.

**Cause.** The search for a period's end took each header that it lacked for an early one, as from before the archive, and so went on above the gap.

**Fix.** A proxy that sees no new blocks searches once more, and takes such headers for late ones.

**Cost.** With the nodes gone, the refusal of a period inside a gap takes twice as long.
