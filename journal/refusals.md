# Refusals: when is one final?

2027-01-05

A refusal is still final only before the post has left. The validators' reports of their backlog have been removed, and an entry node now [judges by its own pool and the committed blocks](way-of-a-post.md).

## The problem

An independent review flooded three followers while validators paused for 0.8 s, and sent each blob once. Of 318 committed blobs, 75 had been answered 429.
A follower handed a post to a second validator when the first was slow, and passed the second one's refusal on to the client. The first then woke up and committed it.
A validator that lies can do the same alone: it queues a post, and says that it has not.

So a refusal can be final only while the bytes have not left the node. But a follower knew nothing of the validators' queue until it had sent them.

## What we tried

The measure is `TestOverload`, unchanged: 18 blobs a second, each of which must get a receipt within 30 s or a 429 within one. A 503 fails it.

| Option | Result |
|---|---|
| Turn every late refusal into 503, and nothing else | Not built. It is true, but a flood's bytes all cross to a validator, and no client ever gets a firm no |
| Ask a validator before sending | Not built. It costs every post a round trip |
| Heartbeats report each namespace's *room*, and validators let followers' posts go two blocks over every limit | Among 40 namespaces, 5 of 500 accepted posts took over 30 s. Two blocks are six times a share there |
| The same report less a margin, and no slack at validators | 7 of 494 got 503. Each namespace counted on the same shared room |
| Heartbeats report what *waits*; the follower applies the queue's own rule, less a margin | 1 of 289 got 503. And a namespace that posted at a validator took the margin for itself |
| The same with no margin; slack at validators on the two limits, but not on a share | 1 of 503 took over 30 s: its namespace had four waiting, behind 42 others |
| **The same, and a follower gives none of the last two blocks to a namespace that is over its share** | Chosen. Three runs of all four floods had no 503 and no 504 |

In those runs 762 to 976 of 1,260 posts were refused, with a p99 of 9 to 38 ms on a busy machine; the floods' saved posts had a p99 of 17 to 25 s.
The losers differ from the winner by a few lines each, and were not committed.

## Liars

A follower refuses only if at least two validators have reported and **none** has room. A majority of its three standbys would also stop one liar, but two of three are liars at
a quarter of the followers when a third of the validators are. The price is that one standby which claims room turns a flood's 429s into 503s, which harms only the flood.
If all claim to be full while the follower's own posts do not explain it, it replaces a standby every 5 s. One validator's refusal of a post sends it to another.

## What remains

- With many followers, the start of a flood overshoots the slack, and those posts get 503: 2 of 541 with six followers in the simulator.
- A follower with fewer than two validators among its peers has no reports. It refuses by its own pool alone.
- `barge_posts_total` counts a late refusal as `overloaded`, since its cause is demand.

## Siblings

- The API gives 400, 401, 403, 413 and its own 429s before it calls the node, and Alt-DA and Nitro share that code. Its 503 now says that the post may still be committed.
- The client already turned a refusal into `ErrPending` if another try might commit, but not if the context ended in the same instant. On a timeout it quoted each node's *last*
  answer, which could be `overloaded` after an earlier 503. Now any try that may commit makes the error `ErrPending`, and `barge post` exits with 5.
- A rebase ends waiting posts with 503, which was right.

## Why the long runs missed it

No promise covered 429, and the checker filed it under "ask again". Every client in the simulator and in `barge chaos` also retried until it had a receipt, which explains any commit.
Both now send floods whose posts are never repeated, the checker has *a refused post is never committed*, and a liar refuses what it queues.
The seeds take until seed 1,517 to catch the old behaviour when it is planted, so the planted bug names a script with two such liars.
