# Validators that had missed an order did not wait for its era

- **Bug:** 7781
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestAnOrdersFileNamesTheNotedOrdersThatItUndoes`, `TestAnOrderBringsTheOrdersThatItUndoesToANodeThatMissedThem`

**How it showed.** As [bug 7780](an-order-did-not-wait-for-an-unsigned-orders-era.md), but both orders were signed, and the newcomers had been switched off during the first one's era.

**Cause.** They had never seen the first order, and the second did not name it.

**Fix.** `barge order` puts the orders that it has noted into the file of one that undoes them. Peers pass on the last two signed ones, which the receiver verifies.

**What is left.** The order's signature does not cover that list, since contracts check its format. So the list is lacking if the notes are lost, or if the order comes from a liar or a node of 1.0.0. Over the network it also lacks unsigned orders, and all but two signed ones. Lost notes were [bug 10902](a-second-order-without-the-notes-ran-beside-the-first.md), and the rest is [bug 12452](a-peer-can-pass-an-order-on-without-what-it-undoes.md).

**Cost.** A noted order counts even if it was never installed, and can then make `barge resume` necessary.
