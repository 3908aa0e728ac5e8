# Signed posts

2027-01-05

The signatures still work as told here, though a seal now carries those of the commons too. Confirmations and the rule for sending again have been removed: [a post goes to each standby once](way-of-a-post.md).

## The problem

An independent review showed two faults with one cause: a post was only bytes and a name, with no author and no age.

- A follower posted junk in a rollup's namespace, past that rollup's tokens. Fairness was by namespace, so the junk used the rollup's room. When we ran it, none of 20 honest posts was saved.
- A validator that was frozen for longer than the retry window committed its posts a second time. A repeat was judged when an offer arrived, and a rule held posts back
  at a node that might lack old blocks. It could not hold back what was already in a socket's buffer.

The long runs missed both. The simulator's liars posted junk, but no promise said whose namespace it was. And the checker allowed a second slot once the retry window had passed, as the documents did.

## Which time is signed

Block time [can jump ahead and be set back](clocks.md). We considered three times, and built the last.

| The signed time | Why not, or why |
|---|---|
| A date, valid in blocks of the next minute | A jump ends the retry window and a set-back revives the signature, so it takes a second slot. An entry node with a wrong clock cannot post |
| `elapsed`, judged by the parent block | Nothing expires between a part and its seal. But a stall of any length then expires nothing either, so a 504 could name no last date |
| **`elapsed`, judged by the block itself** | It never goes back, so a signature that has ended stays ended |

An entry node signs with its tip's `elapsed` and uses no clock. Every block that it lacks is then later than the signature, and a repeat is judged from the signed time,
so it does not matter how stale the node is. The rule that held posts back is gone. The price is that a sequencer must read a block before it signs, and that after a stall
of over a minute the first block is empty, since everybody must sign again.

**The lifetime has a floor.** The plan was a minute, and at most half the retry window. But test chains have windows of two blocks, down to 0.4 s, and no post could cross the network in half of that.
The limit is not needed for one slot, because a commit at any time after the signed one counts as a repeat, and the index keeps expired blocks. So a signature lasts at least 10 s and four intervals.
It is needed for the date that a 504 names, since one block added at most a retry window to `elapsed`: on such a chain a signature would have outlived any stall.
That cap is now at least two lifetimes. It changes nothing for a window of two minutes or more at the usual intervals.

## What a seal carries

Only signatures for registered namespaces. In the commons the proposer could sign any blob itself, so a signature would prove nothing, and a chain that registers nothing has seals as small as before.
The queue does check every post, with the follower's ticket, because room and turns go by author. The seal's digest covers its posts, so nobody who relays it can make validators refuse it.

A proposer picks only posts that will last for another interval and a half, and at the seal leaves out any that has ended all the same. The registry cannot change within a height.
A proposer that restarts has lost its queue, so it seals only those of its parts that have been offered again.

## One rule for sending again

A follower had nine reasons to send a post again. The quick ones needed a block with room, so under a flood it had to infer a lost post from the order of full blocks.
Now it asks all three standbys whether the post is queued, and **sends it to any that has not confirmed it for 0.4 s**. We had first planned to let one standby vouch for another.
Then two liars could hold a post for ever, whereas under this rule a standby's word only ever spares the copy that it would get itself.

The longest wait of 12 posts, in the simulator, with ten validators:

| The first standbys | `d4fbc82` | `d07544a` |
|---|---|---|
| One or three are dead | 1.1 s | 1.1 s |
| One is frozen; three are | 1.1 s; 2.1 s | 1.3 s; 2.4 s |
| One drops posts and confirms them; three do | 2.8 s; 6.0 s | 1.1 s; 3.9 s |
| The same under a flood, in which any post waits up to 4 s | 8.7 s; 18.1 s | 3.9 s; 7.3 s |

The runs also differ in everything else that has changed since. The cost is eight small queries a second to each standby while a follower has posts, and a copy of each post for a standby that stays silent.

Four guesses were wrong, and existing tests caught each.

- To escape three liars, we replaced the oldest standby while a post was old. Under an honest flood that moved the follower's posts from validator to validator.
- Waiting for half a signature's lifetime instead cost 35 s with three liars. The follower now replaces the *last* of its standbys, which carries nothing, and the newcomer shows whether the others lie.
- We blamed the standby that had a post whenever another was due. Standbys on slow links then drove the follower off its one good one. Now it is blamed only if it is silent, or if the other takes the post promptly.
- A standby that left and came back still had its old record, and so was due at once.

## Replays at the API

The headers name the blobs, so a node verifies a signature before it reads the body, and can charge the upload to the writer. But signatures become public with their blocks.
So one request at a time counts as the writer's for each signature, and none once the post is committed. What remains is that a validator, which sees offers, can hold that one place at another node for
the second that the post takes. A second signature over the node's key would close that. We left it out, because every sequencer would pay for it with one more request and more code.

## The same cause in other places

| Where | What we found |
|---|---|
| A node whose clock is far ahead | It took every block for too old to answer a post, so it gave no receipts. A node that has been fed blocks for four seconds now goes by them, for this purpose only |
| A post whose client has gone | It was sent again for ever. It now ends with its signature |
| A proposer that restarts after a long stall | It would have sealed its old parts, after any date that a 504 had named |
| A faulty validator, in the commons | It can still post anybody's bytes again as its own. Only registering the namespace stops that |

## How it is checked

A quarter of the seeds have two sequencers with their own keys, one of which the operator adds and removes. Liars sign in their own and in the owner's name, replay used and expired signatures,
strip seals, and propose such blobs. Blocks keep no signatures, so the checker is shown every post that a writer signed. `barge chaos` has the same promise, without lying proposers. Five planted bugs show that the checks can fail.

On `d4fbc82`, ported to unsigned messages, `TestAnOfferTakesOneSlotHoweverLateItArrives` finds its post in five blocks, and in `TestMembersCannotPostInARollupsNamespace` nine of ten posts are late behind 142 blobs of junk.
The review's script for the junk cannot show anything as it stands: it registers nothing, and a node now refuses its `Host`. With both corrected, all 20 posts are saved, with a p99 of 0.99 s against 0.97 s before the junk.
