# No trace could be printed after an unsigned order

- **Bug:** 6663
- **State:** fixed
- **Found by:** a model that tested the changes to orders
- **Tests:** `TestTheCommandTracesAnUnsignedOrder`

**How it showed.** After an unsigned order had settled a fork, `barge contract trace` said "not found". So the verifier went on accepting the losing branch, as in bug 6300.

**Cause.** The command took the kept height from the order that the client obeys, which is always a signed one.

**Fix.** It goes by the order of the era to which a quorum testifies, and asks a node for that if need be. The contract checks the headers against the order that it was given.

**Cost.** None.
