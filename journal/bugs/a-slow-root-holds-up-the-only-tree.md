# A slow root holds up the only tree of a region

- **Bug:** 1081
- **State:** fixed
- **Found by:** a simulation
- **Tests:** `TestSlowFollowersHoldUpNoOther`

**How it shows.** A region has three validators and ten followers, at Harbor's load. The root's link comes to carry only nine tenths of that. The others are then four heights behind in the mean, for all of the 9 s that the test watches.

**Cause.** The root keeps the places of all three validators until it has crawled for 10 s, and there is no other tree to move to. Its children fetch for the rest, but sync gets little of a busy validator's uplink.

**Tried.** A root that gives up its place sooner made it worse: see [late-trees.md](../late-trees.md).

**A root that withholds every block** does the same. In one run the unluckiest follower was over two heights behind for 12.8 of the first 15 s, and for none of the next 15. Before the fix of bug 1080 it was 13.5 s, and then 14.9.

**Fix.** The trees are gone, and followers [pull slices](../pulling.md). In the same region, with three such links in place of one, no other follower is ever over two heights behind.

**Cost.** More small messages between followers.
