# A follower keeps to its contact's void successor

- **Bug:** 6732
- **State:** fixed
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestAFollowerThatHeardOfAVoidKeyFollowsTheRepeatedRotation`, `TestAKeyHasOneSuccessorAndSeldomAnother`

**How it showed.** An order undoes a rotation. The validator starts without the order's file, and names its void key to a follower that has the order and no other contact. When it [repeats the rotation](a-rotation-that-is-repeated-after-an-order-hides-the-validator.md), the follower stalls until it is restarted.

**Cause.** A node keeps the first successor that a key names, so that forwards cannot make any number of identities.

**Fix.** A successor [no longer takes its contact's place](an-order-misses-a-late-validator-after-all-have-rotated.md), and each refusal is followed afresh. A key that a charter lists needs no record.
Of the others, the last that a key has named counts, for callers too, unless the one before still has a session. A key may name three at once, and then one every ten minutes.

**Cost.** A liar can make a node remember six more keys an hour.
