# What a peer or a request can make a node hold

2027-01-10

## The problem

A model that tested the guards found five holes (11001 to 11005), four of them in routes and messages that are new since `5fd37a32`. So we read each of those for what it makes a node keep, what bounds that, and when it ends. This was by reading, apart from the tests that the bugs name.

## Messages

Each is also charged to its sender's [budget](budget.md).

| Message | Holds | Bound | Ends with |
|---|---|---|---|
| `WantCommits` | A range of heights | One for each session. Answers share 2 MB a second | The session |
| `WantBlob` | Its place | 16 for each session, and the same 2 MB a second | The answer, or the session |
| `Pull` | A member, and its entries among those shown each slice | One for each session, and eight that call this node a neighbour | The session (11001) |
| `Has` | Claims, also of rows that nobody has signed | Two maps of 512 rows and one message, for each member | The session |
| `WantSlice` | A bit for the key in that row. For a starved follower, the request | One entry for each key with a ticket, and 32 requests for each member | The row, and the session |
| `Slice`, `SpareSlice` | Its blobs, if it was asked for and matches the row | Eight blocks, and 64 MiB behind the tip and ahead of it | The row |
| `WantNeighbours` | Nothing | 20 answers a second | |
| `Neighbours` | Contacts to dial | Four, and only in answer to a request | Their links |
| `Want` for positions | Nothing. A follower keeps the answer only if its hash is the tip's | The rate of answers for a registry | |
| `Post` with a question | Its number, and credit | One for each session. Credit comes out of the surplus, and fades | The answer, or the session |
| `Refusal` with credit | Two numbers | One for each gateway | The session |

## Routes

| Route | Holds | Bound | Ends with |
|---|---|---|---|
| `POST` of epochs, openings, records and pieces | The body | The memory for posts, by sender (11003). The token is checked before each signature (11002) | The request, after 30 s at most |
| `GET` of a position, all positions, a record or its receipt | One answer | A turn for reading. A search steps over gaps (10506) | The request |
| A stream of records at a node | A page of receipts, and those of under 256 pieces | The page counts toward the lists' 32 MiB (11005) | The stream, which ends if a write stalls |
| A stream of records or blocks at a proxy | The block that it is sending, and those read ahead | **Was unbounded for 32 blocks each ([13203](bugs/unread-streams-held-a-proxys-blocks.md)).** All share one stream from the nodes (11004) | Likewise |
| A page of sections at a proxy | Up to 32 blocks while it is made | A turn for reading | The request |

The one block that a proxy's listener is sending is still bounded only by the 1,024 connections. With 16,384 blobs of one namespace in a block, that is about 1.6 MB each.

We did not read the new fields of `Order`, or what the proxy's other copies of a node's routes hold.

## That model's leads

| Lead | Verdict |
|---|---|
| Racing openings got an honest follower throttled | Every post now needs [credit](bugs/a-flood-at-many-followers-throttles-them.md), also one that will never be refunded. That scene was not played again |
| Unread streams took a proxy to 804 MB | [13203](bugs/unread-streams-held-a-proxys-blocks.md) |
| A late slice without a table bans an honest peer | True: [13204](bugs/a-late-slice-banned-an-honest-peer.md) |
| A seal with a false length allocates 118 kB | True: [13205](bugs/a-false-length-in-a-header-allocated-128-kb.md) |
| A connector's namespace is taken for a route | True: [13206](bugs/a-namespace-was-taken-for-a-route.md) |
| A follower among liars logged that the chain takes no posts | By reading, that needs all its sources to say so, as they can while its only one lies. It then distrusts them. Not traced |
