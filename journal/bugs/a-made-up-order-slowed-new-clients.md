# A made-up order slowed new clients

- **Bug:** 7503
- **State:** fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestAMadeUpOrderCostsANewClientNoSecondTestimony`

**How it showed.** On a live chain, one node of three showed a made-up order. `barge post` took 1.4 to 2.2 s and `barge get --json` 2.0 to 3.1 s, against at most 1.1 s before the fix of [bug 7422](a-client-obeyed-an-order-that-the-chain-refused.md).

**Cause.** Only a testimony whose nonce was drawn after the order was first shown spoke against it. A new client draws its first a moment before that, so it needed a second.

**Fix.** For a client that has no testimony yet, one will do that was asked for up to half a second before the order arrived. It is as if that status had come a little sooner. Both commands take at most 1.1 s again.

**Cost.** None. A liar that holds its status back for just over half a second can still cost a second testimony.
