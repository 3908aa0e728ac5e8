# An order that counts again left the contract's first charter standing

- **Bug:** 1182
- **State:** fixed
- **Found by:** a second reading of the fix of [1005](a-revived-order-drops-no-charter.md)
- **Tests:** `TestAnOrderThatReturnsToABranchVoidsTheStartToo`

**How it showed.** A verifier starts from a charter that order 1 gives up. It gets order 2, which replaces that one, then order 1, and then order 3, which returns to the branch of order 1. It called `Valid` a block that only the voided charter's keys had signed.

**Cause.** The first charter was still judged by the new order alone.

**Fix.** It is judged by all the orders, like the others.
