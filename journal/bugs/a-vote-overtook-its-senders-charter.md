# A node that restarted under an earlier charter banned an honest peer

- **Bug:** 925
- **State:** fixed
- **Found by:** the simulator, in one of 800 seeds with hard faults at a boundary
- **Tests:** `TestAVoteThatOvertakesItsSendersCharterBansNobody`

**How it showed.** A validator lost its index just after a boundary, and started under the first charter. A vote of the second reached it before its sender had stated that charter, and the sender was banned for a false signature.

**Fix.** While a node knows a later charter than its own, it bans no peer that has yet to state one. The message is dropped as before.

**Cost.** A liar that states nothing escapes bans while a charter is pending. Its budgets still hold.
