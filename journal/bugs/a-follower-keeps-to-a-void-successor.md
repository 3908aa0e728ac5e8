# A follower keeps to its contact's void successor

- **Bug:** 6732
- **State:** open
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestAFollowerThatHeardOfAVoidKeyFollowsTheRepeatedRotation`

**How it showed.** An order undoes a rotation. The validator starts without the order's file, and names its void key to a follower that has the order and no other contact. When it [repeats the rotation](a-rotation-that-is-repeated-after-an-order-hides-the-validator.md), the follower stalls until it is restarted.

**Cause.** A node keeps the first successor that a key names, so that forwards cannot make any number of identities.

**Why it is open.** No fix has been tried.
