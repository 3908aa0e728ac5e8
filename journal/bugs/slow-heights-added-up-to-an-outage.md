# Slow heights added up to an outage, and no flood could be proved

- **Bug:** 175
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 129](two-outages-made-a-rollup-a-flood.md)
- **Tests:** `TestSlowHeightsDoNotAddUpToAnOutage`

**How it showed.** On a nearly empty chain one height in fifty took 4 s. After eighty of those, and from then on, a proved flood kept its ledger.

**Cause.** The sum of the outages was cleared only by spare slots from a minute after the last one. A gap of over 3.5 s is an outage, so one in each minute kept the sum growing for ever.

**Fix.** Each block with a slot to spare, which no ledger has paid into, takes an interval off the sum. That begins once as much time has passed as the last outage took, or a minute. So the sum is the time that the chain has not made up.

**Cost.** Liars' empty blocks took their part off too, which was [bug 194](empty-blocks-made-up-an-outage.md). A chain that loses more time than it makes up still proves no flood.
