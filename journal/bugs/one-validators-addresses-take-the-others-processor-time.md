# One validator's addresses take the others' processor time

- **Bug:** 2203
- **State:** fixed
- **Found by:** a model that tested peers
- **Tests:** `TestAListWithManyAddressesOfOneKeyCostsOneCheck`

**How it showed.** A faulty validator answers each question for addresses with 2,048 of its own, each newer than the last. Every other validator spends about 50 ms a second on them, which is what all faulty peers together may cost. Nothing stalls.

**Cause.** `Book.Learn` checks the signature of every entry that is newer than the one before, and the budget prices no such check.

**Fix.** A list whose keys do not strictly rise gets its sender banned before any check. So a list costs one check for each key that has signed a new address.

**Cost.** None: honest nodes already send them in that order.
