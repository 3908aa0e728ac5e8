# A follower dials its contact's void key

- **Bug:** 6731
- **State:** fixed
- **Found by:** a model that tested the fixes of network keys
- **Tests:** `TestAnOrderReachesAFollowerThatSawItsOnlyContactRotate`

**How it showed.** A follower sees its only contact rotate, and an order undoes that. The follower never gets the order. If all validators had rotated, one with the default contacts stays out too.

**Cause.** `ContactsUnder` puts a contact's last known key in the place of the configured one, which is never tried again. No forward leads from a void key.

**Fix.** That of [a late validator](an-order-misses-a-late-validator-after-all-have-rotated.md): the dialer tries the contact's earlier keys, and gets the order as from a guest.

**Cost.** No further one.
