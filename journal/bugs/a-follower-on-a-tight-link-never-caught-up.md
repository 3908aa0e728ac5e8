# A follower on a tight link never caught up after a pause

- **Bug:** 39
- **State:** fixed
- **Found by:** an independent review of the way of a post
- **Tests:** `TestAFollowerOnATightLinkIsLiveAgainAfterAPause`

**How it showed.** A follower on a link of twice the chain's rate was frozen for 3 s, and then stayed 4 to 40 heights behind. It received two bytes for each that it committed.

**Cause.** Its replies took longer than the fixed 2 s, so it asked another peer for the same blocks, which made all replies slower still. Its upstream also went on sending new blocks that it could not use yet. Near the tip it fetched each block that the stream was still bringing.

**Fix.** A request is made again only after three times what the quickest of the last three replies took, up to 8 s. A follower that has gained too little on the chain for 10 s does without an upstream until it has caught up. Where replies are slow, it gives its upstream that much longer, and fetches nothing while the stream is bringing the next block and is at most four heights late.

**Cost.** After three slow replies in a row, which liars can send, a silent peer costs up to 8 s and not 2, until a reply is quick. A follower that does without an upstream loses its place in the tree. It is not quick: with 13 Mbit/s a real follower was live again after about 20 s. The simulator's links of 170 to 300% of the chain's rate recover within 80 s. Tighter ones were not shown to.
