# A follower that got blocks, but could hand its posts to nobody, stayed ready

- **Bug:** 297
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the followers' trees
- **Tests:** `TestAFollowerThatGetsBlocksButCanHandItsPostsToNobodySaysSoWithinFourSeconds`, `TestAFollowerThatGetsBlocksAndHasAGatewayButNoUpstreamSendsNoClientAway`

**How it showed.** A firewall cut two followers off from all four validators, but other followers still dialed them. They had no upstream, yet stayed at the tip, and `/readyz` said 200. A post got 504 after 30 s, where 503 within 4 s is promised.

**Cause.** A follower's commits showed that it was served, unless a connected source said that it was cut off. These had no source at all, and fetched each block from a follower that took none of their posts.

**Fix.** Validators already counted their commits only while they heard those who take their posts. Followers now do the same: they must hear a source, or a peer that they hand posts to. The same cut now gives the 503 within 2.3 s.

**Tried first.** To discount the commits whenever no source vouches for a quorum would send clients away from a follower whose standby is another follower, and takes its posts.
To go by the outlets alone made a follower that hears validators, but has no standby yet, warn its children too early. `TestAMisusedMessageHasNoEffect` showed that.

**Cost.** Such a follower now also tells its peers that it is cut off. It still fetches blocks and serves reads.
