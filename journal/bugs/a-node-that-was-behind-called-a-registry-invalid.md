# A node that is behind calls a committed registry invalid

- **Bug:** 1007
- **State:** fixed
- **Found by:** the black box, with seed 4003
- **Tests:** `TestANodeThatIsBehindCallsNoCommittedRegistryInvalid`

**How it shows.** After the operator's key had been replaced, a validator lost its disk. A third of a second later a client posted an old, committed registry there, and got 400 for its signature. P6 wants 503 or 504.

**Cause.** The node had learnt the new charter, and none of the registries. So it took the old one for the next, and checked it against the new operator. The fix of [bug 982](an-earlier-operators-registry-got-400.md) covers only numbers that the node knows to be taken.
By reading, a node that lacks the new charter likewise says 400 to the new operator's registry. Neither asks a quorum first.

**Fix.** A signature is refused only by a node that a quorum has just confirmed to be current, and that has then checked it again. Any other says 503.
