# A made-up order stops reads in an outage

- **Bug:** 7501
- **State:** partly fixed
- **Found by:** a model that tested the client's fixes, with real processes
- **Tests:** `TestAnOrderThatItsNodeNoLongerShowsStopsNoRead`, `TestAnOrderThatTheLastNodeMakesUpStopsNoRead`, `TestAProxyLogsTheNodeAndTheOrderThatHoldAReadBack`

**How it showed.** Two of a proxy's three nodes were down. For 3 s the third showed an unsigned order of height 0. The proxy served no Celestia height and no Nitro batch from then on, even after the lie had ended. Alt-DA reads went on. This began with the fix of [bug 7110](a-proxy-served-given-up-batches-after-an-unsigned-order.md).

**Cause.** The client kept a node's order when that node no longer showed it. Only a testimony, or more than half of all listed nodes, could end the doubt.

**Fix.** An order, signed or not, stops counting once its node answers a later request without it. The client remembers when it was first shown, so that showing it on and off outruns no testimony. When a read fails for such a doubt, the log and the client's error name the node and the order.

**What remains.** If the liar keeps lying, or dies before it takes the lie back, those reads stop until the proxy gets a testimony or most of its nodes show no order. A restart of the proxy without that node ends the doubt.

**Why the rest has no fix.** Take a proxy whose other nodes are down, and whose last node shows an unsigned order and then dies. In one history that node has lied. In the other it is honest, the operator has installed the order at the validators, and the chain goes on out of the proxy's reach. The proxy sees the same in both, since an unsigned order needs no key.
To serve in the first is to serve given-up batches in the second, which was bug 7110. A time limit on the doubt only delays that wrong answer. So the proxy waits. A setting to heed only signed orders would be that same wrong answer for whoever chose it, so it was not built.

**Cost.** If the only node that has shown a true order loses it, the client is like one that has never heard of that order.
