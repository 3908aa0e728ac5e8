# Validators throttled each other under a backlog of small posts

- **Bug:** 10801
- **State:** fixed
- **Found by:** a model that tested the limits of the data path
- **Tests:** `TestABacklogOfTinyPostsGetsNoValidatorThrottled`, `TestOffersWithinTheAllowanceNeverMakeAValidatorWait`

**How it showed.** Blocks had 1,024 slots and 768 KiB, one of four validators was dead, and 6,000 clients posted 100 bytes each. The validators logged each other as over their budgets, and no post was saved for a minute. `5fd37a32` has it too.

**Cause.** The sender and the price had two definitions. A round earned a validator one turn's offers, divided among the validators, at one signature for each 180 bytes. But it offered four blocks' worth to about two new turns in each height, and to another in each failed round, and a follower's post is over twice that size. Votes wait behind an offer that cannot be paid for. A throttled proposer loses its round at once, and each lost round brought more offers.

**Fix.** `budget/offers.go` defines an allowance for each pair of validators, and both sides count it with the same code.

- A round earns as much as before, but two turns' worth can be saved up, whatever the number of validators. An offer pays for the signatures that it has, and no longer for its size.
- The sender stops when its count is spent. Below one turn's worth it offers only posts within a share, and the first block's worth of others, and none of those to a round that has not begun.
- The receiver allows 1.26 times the rate and twice the savings, since it may see fewer rounds. What exceeds that comes from the guarantee, as before.

| | Before | After |
|---|---|---|
| The finder's script: posts saved | 16,000 and 23,000, and then none (the finder's runs) | 233,769 in 230 s, and no validator read slowly |
| The simulator, 20 blocks of tiny posts: waits for a budget | 49 | 0 |
| With one of four dead | 175, and all saved after 72 s | 0, and after 25 s |

| Also considered | Why not |
|---|---|
| One signature for each offer, or a larger budget | Liars get it too. And no mean covers a validator that proposes several times in a row |
| Drop the offers that cannot be paid for | Their bytes must still be read, and the sender would believe them delivered |
| Credit whenever a validator is a coming proposer | A validator that lags does not know that it is |
| An allowance on every chain, for at least 24 slots | Built. On a default chain 39 liars then cost 56.7 ms a second for a bound of 55, and 5.3 s in the first minute for 3.85. So offers for the first six slots stay in the guarantee, and the default chain has the rates that it had |
| The sender counts on the allowance alone, on every chain | Built. With 24 slots for full blobs it often told the next round's proposer nothing, although the guarantee would have paid. That run committed 14.4 blobs a second for 12.8, and so failed `TestBlocksStayAsSmallAsTheLinksNeedWhateverTheGenesisAllows`, which measures larger blocks against it. One run does not show a gain, and a failover would wait for offers, so below 256 slots the sender also counts four slots for each full blob |
| Charge the signatures after decoding | Built. Each liar then gets one frame on trust, and the first minute cost 3.90 s |

**Cost.** Each offer is encoded twice. On a chain with over six slots a liar may send 1.26 times the offers that it could, and four turns' worth at once. With 256 slots or more it may also send up to 3.8 MiB of carried bytes a round, divided by the number of validators. Under a backlog a proposer may know only the first block's worth of each validator's posts.

**Not changed.** A new turn is still told of posts that its proposer may have kept from an earlier one. Followers' posts have the same kind of fault, which is bug 10802.
