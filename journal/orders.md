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
At a follower of four validators on one busy machine, five runs of that command took 48 to 56 ms when 1.2 s apart, 980 to 995 ms when back to back, and 17 to 21 ms with `--allow-stale`. A read by commitment took 14 to 17 ms.
More inquiries a second would close that gap, but each costs every validator a signature, and their budgets assume one. That was not tried. A script that reads many places should use `barge watch`.

`GetPayload` reads by commitment, so it keeps the old rule and works in a stall. Its bytes are right on any branch. Its place is not vouched for, so `barge get --json` looks that up apart, as it does for a blob.

## Signed orders

An order was three settings and a file, typed into every node while all were stopped. A node that was missed stopped others ([295](bugs/an-overlooked-node-stopped-followers-that-lacked-the-order.md)), one that was behind withheld sound blocks ([448](bugs/a-node-with-an-order-withholds-sound-blocks.md)),
and [its wait](bugs/the-wait-after-an-order-was-only-advice.md) and [its earliest height](bugs/an-orders-earliest-height-was-believed-as-typed.md) rested on the operator's care. `chain.Order` is now 88 signed bytes, which a contract can check too.

| Question | Chosen | Rejected |
|---|---|---|
| How does a running node enter the era? | The replica stops, the node stores the order, and a new replica starts in the same process. Every rule for a start under an order then holds unchanged | Switching in place: the signer, the guard, the syncer and the pending heights all hold the era |
| When is it sent? | First in each session. A node changes its order only by starting again, which renews all sessions, so it spreads with no gossip of its own | A request when a commit of an unknown era is seen: the commit may show a fork, and stop the node first |
| Where is it stored? | Outside `data/`, since a restored `data/` must not take it back | In the store |
| What is its number? | The date in seconds, or one more than the last if that is higher | The last plus one: two orders that are made from one backup would share an era. The abandoned branch's height, as before: no store need know it |
| How does a node that is behind know that its blocks are kept? | The file lists ancestors' hashes, and the order has their hash. 131,072 are 9 MB | The last shared block: it is the operator's claim, a third branch makes it false, and it does not help a node above it. All hashes of 18 days: 100 MB for each node. Headers: larger still |
| Does a follower believe a quorum's era? | No, only an order's, or that of its own last block, which keeps the followers of older chains going | Yes, as before. Once validators can change, a retired quorum could invent an era |
| Does a client? | Yes: a quorum's signature includes an honest validator, which had the order. That must change together with the validators | Asking for the order now, which would cut clients off from chains with an unsigned one |
| What if the operator's key is lost? | The same file, unsigned, installed on every node | |

**Cost.** An order that leaves one node reaches all, so a mistaken one stops a healthy chain. It deletes nothing, and a later order that keeps more undoes it while the new era has no block. Each session of a chain with an order begins with one more certificate, 8 KB with 120 validators.
`barge order` took 1.1 s on a store of 140,000 blocks, and reading its file of 8.8 MB takes 0.2 s at each start.
A node that has heard of a later era and lacks its order now answers 503, where it used to follow the chain.
