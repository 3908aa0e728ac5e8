# A node with a void charter refused the contact that had the order

- **Bug:** 1183
- **State:** fixed
- **Found by:** a second reading of the admission of guests
- **Tests:** `TestANodeWithAVoidCharterCanHearOfTheOrderFromItsContact`

**How it showed.** A node missed an order that voided its charter 1. Its contact had a ticket of the operator that the new charter 1 appointed. The node refused it at every try, and so could not hear of the order from it.

**Cause.** A contact became a guest only if it claimed a charter with a higher number, and an order takes numbers back.

**Fix.** The greeting also names the sender's era, and a later era makes a guest too.
