# Anybody could sign for a validator's key

- **Bug:** 485
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestAKeyForWhichAnybodyCanSignIsRefused`

**How it showed.** `barge genesis` and `barge ticket` accepted the key `0100…00`.

**Cause.** Under ZIP-215 any signature of the right form verifies for a point of small order. Only writers were checked.

**Fix.** `genesis`, `join` and `ticket` refuse such a key, and no node honours a ticket for one. A chain that already has one still opens, since its certificates must stay valid. Its nodes log an error, and that validator counts as faulty.

**Cost.** None.

**Checked.** A model-written second reading went through non-canonical encodings, points of mixed order, tickets and the operator's key, and found no key that passes and for which a stranger can sign. The test fails without the fix.
