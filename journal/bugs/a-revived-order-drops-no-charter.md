# An order that counts again drops no charter in the contract

- **Bug:** 1005
- **State:** fixed
- **Found by:** a second reading of the fix of [960](a-replaced-order-bound-the-contract.md)
- **Tests:** `TestAnOrderThatReturnsToABranchVoidsWhatThatBranchGaveUp`

**How it shows.** Order 1 gives up a charter's announcement. Order 2 replaces it and keeps that block, and the charter is handed over. Order 3 returns to the branch of order 1.
The verifier then calls true blocks of era 3 `Unknown` from the voided charter's first height on, and calls `Valid` a block that only the voided charter's keys have signed.

**Cause.** `obey` drops charters by the new order alone. `_isGivenUp` follows the orders back, and order 1 counts there again, but nothing applies it to the charters.

**Fix.** After each order the verifier drops every charter whose announcement all its orders together give up.
