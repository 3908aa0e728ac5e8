# Orders: believing no block that was given up

2027-01-08

## Reads by height

A certificate is valid for ever, so a node that lacks the operator's order, or lies, can show a block that was given up ([bug 311](bugs/a-given-up-block-confirmed-a-post.md)).
The client took the word of most of its nodes, and a client with one node took that node's. We had called that unavoidable, since a stalled chain looks the same. It is unavoidable only for a client that must read by height in a stall.

| Option | Why, or why not |
|---|---|
| Most nodes' word | Wrong if most are overlooked or lie. It stays as `AllowStale` |
| A block whose date is recent by the client's clock | No wait at all, but a slow clock lets a liar replay the old branch |
| A testimony when a call begins | A trial of two lines, which passed the marked test. It left out a client with one node, `Latest`, the registry, and a stream that was running. A busy reader also waited for an inquiry every 10 s |
| A testimony for each read | A node begins one inquiry a second, so each read would take up to that |
| **A testimony from the last 10 s, for each block that is returned, renewed ahead** | Chosen |

After 5 s the client asks its preferred node for the next testimony, and after 7.5 s all. The first request outlives the call that began it: we first tied it to the call, as all other asking is, but a read ends long before an inquiry.
With inquiries of 1 s, 40 reads a second apart and then 40 blocks of a stream, only the first read waited, and the client asked for one testimony in 5 s (`TestOnlyAReadersFirstCallWaitsForATestimony`).

**Cost.** A client's first read by height, and the first after 10 s of rest, waits for an inquiry: a round trip to a quorum, and up to a second more if the node has just made one. So does each `barge get HEIGHT/INDEX`.

`GetPayload` reads by commitment, so it keeps the old rule and works in a stall. Its bytes are right on any branch. Its place is not vouched for, so `barge get --json` looks that up apart, as it does for a blob.
