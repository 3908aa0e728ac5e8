# A bad sector in one copy of the signing record kept a validator down

- **Bug:** 6500
- **State:** fixed
- **Found by:** a model that gave each file of a validator a bad sector in turn
- **Tests:** `TestACopyWithABadSectorIsDamagedAndIsReplacedByTheOther`, `TestALinkOnABadSectorIsTakenFromAnotherFolder`

**How it showed.** One sector of `data/signing.log` could not be read. Every start ended with "the disk is failing", though the other copy was sound. So it was for one copy of a charter.

**Cause.** A log that could not be read was never taken for a damaged one.

**Fix.** A [bad sector](a-bad-sector-under-a-blob-keeps-a-node-down.md) makes that copy damaged, so the other replaces it. Merely to read it as zeros, as the store does, would have been unsafe: zeros at the end look like a torn write, and the validator would forget votes without knowing it. A charter's link is verified, so there the zeros do.

**Cost.** None.
