# An old fork could not be traced past an expired charter

- **Bug:** 7684
- **State:** fixed
- **Found by:** a model that tested the fixes of Nitro's scopes, as a lead
- **Tests:** `TestAForkIsTracedBelowAnExpiredChartersAnnouncement`

**How it showed.** The chain forked before a charter that the kept branch has. A retention after its hand-over, `trace` said `OrderTooDeep`, also after `showEra`, and the verifier went on accepting the other branch.

**Cause.** The fix of [bug 5038](the-operators-key-alone-voids-any-block-in-the-verifier.md) limits `trace`, since the operator could sign a made-up block with made-up ancestors. It took all headers for the operator's word.

**Fix.** Headers below an announcement that the verifier was handed are that block's true ancestors, so they count as no deeper than it.

**Cost.** `showEra` must still come first, for the 63 blocks above the announcement. If the verifier was handed the other branch's announcement, or a later block, a trace still has to come within a retention of that.
