# Where the documents contradicted each other

A model that compared the manual, the help texts and the changelog of `18e90a58` found 34 contradictions. We kept the stronger statement wherever the product can keep it. Where it cannot yet, the promise stands and the bug stays [listed](../docs/known-issues.md). Elsewhere one text was simply wrong. Numbers are [bugs](bugs/README.md).

| Id | The two statements | Outcome |
|---|---|---|
| CX1 | An order after a fork keeps the last shared block, or the chosen branch's highest | The highest. The verifier then takes a trace of that branch (6300) |
| CX2 | A revocation is permanent, or must be repeated after an order | Permanent (3110) |
| CX3 | The summary narrows nothing, yet dropped "or answers" and left out rollbacks | It now has both. Each exception of the fault model that an honest validator can meet is an open bug (5002 to 5005) |
| CX4 | Under a third cannot fork, yet liars can mislead a restored validator | The first stands, and 5003 is open. [No rule closes it](two-histories.md) without a halt at one dead and one rebooted validator |
| CX5 | A pointer means the same everywhere, yet a made-up one got bytes | It gets none (1004). A node's 503 beside a proxy's bytes is no verdict, so readers still agree |
| CX6 | No 410 before `expires_at`, unless a pause is ended | The first stands, and 5011 is open |
| CX7 | A blob lasts its retention, or a jump takes an hour of it | The first is true, since expiry also needs uptime. The comment was out of date |
| CX8 | A proof is valid for ever, yet the operator's key can void any block | The first stands (5038) |
| CX9 | A hand-over has a deadline, or is kept for good | Kept for good. The deadline is gone |
| CX10 | Every block is attested, or only once a quorum has BLS keys | The second, as V1 always said. The summary now does too |
| CX11 | Every open bug is listed with a test, yet some had no number | The known issues still have a few unnumbered limits, and now say so |
| CX12 | 1060 is fixed, or open | Partly fixed. The changelog was wrong |
| CX13 | Expired blobs are refused within minutes, or after hours | The first stands (5012). The changelog says which nodes 1.0.0 mended |
| CX14 | A page of over 1,000 receipts is specified, or a bug | A bug (1002) |
| CX15 | Blobs leave the disk after two hours, or seven | Two stands (1001) |
| CX16 | A node with tokens takes no post without one, yet takes signed posts | It signs none without one. The help was wrong |
| CX17 | An unauthenticated client cannot post, yet a local `Host` could | A reverse proxy's callers cannot (3108). `SECURITY.md` now says that a node without tokens trusts local programs |
| CX18 | The commands trust only the genesis, or the first node | Those that sign with the operator's key need the file (3104). The others take it from a node if none is given, as the manual now says |
| CX19 | Receipts need a quorum, yet `GetPayload`'s had none | It now has one, or is left empty (5015) |
| CX20 | Every node refuses a revoked follower, yet one that missed it does not | The first stands (78) |
| CX21 | Use one node or three, yet examples had two | The examples have three |
| CX22 | A header has 8 KiB, yet a signed batch needs more | The node allows 40 KiB more. The table says so |
| CX23 | A request has 20 s, yet a post waits 30 | The 20 s are for sending it. The table says so |
| CX24 | A signed post gets 503 up to 6 s early, or after half a minute | Both happen: the second to posts of over 32 KiB |
| CX25 | Nitro falls back after the node's stall, or by the last block's age | After the stall that the node itself has watched. The last block is at least as old, so L6 holds |
| CX26 | Five alerts page, or seven | Seven (7301) |
| CX27 | A chain starts with a quorum, or with all | With all, or after `barge resume` (3207). The help was wrong |
| CX28 | The operator backs up two things, or also the registry | Also the registry. The runbook says so |
| CX29 | A node writes four files outside `data/`, or more | More. The unit now points to the one list |
| CX30 | `client` and `chain` are modules, or only in releases | Only in releases. The changelog was wrong |
| CX31 | Validators' indexes are those of the genesis, or of the charter | Of the charter. Two comments were wrong |
| CX32 | Exit code 2 and `--json` hold for all commands, or not | The help now says what they do |
| CX33 | `--archive` names a node, or a proxy's folder | It depends on the command, and renaming either would break scripts. The proxy has `--archive-node` (3123) |
| CX34 | A node is not restarted after exit code 8, yet the container was | It is not (7300) |

## The second comparison

Another model compared the texts of `f9313310`, and found 35 more. The product was at fault in those that name a bug.

| The two statements | Outcome |
|---|---|
| Releases of version 3 roll, yet version 3 had changed with no new number | It is version 4 now, and the releases refuse each other (10303, 10304) |
| The upgrade stops all nodes, or begins with the followers | It stops all. The runbook says so |
| The promise to old programs covers 1.0.0, or the last two releases | Every release from 1.0.0 on. The changelog has a section for each |
| An empty node catches up before it votes or answers, yet joins at the tip | It votes once it has the tip, answers only what it knows, and is `live` only when whole (10101) |
| Heights have no hole, yet a filling node has some | The first stands for a node that is `live`. A filling one says that it is, and its `earliest_height` says so too |
| Any node returns a blob of the window, yet some say 503 | A node that lacks the bytes, or a quorum's word for a height, can only refuse. That costs time, and no right answer |
| Only a lost quorum stalls the chain, yet a whole one can wait | The first stands, and 5023 and 13020 are open |
| No data is lost, yet the steps for an old backup left out its attestations | The changelog has them |
| A node refuses after the window, yet some serve or say 503 | The first stands, and 5012 and 5036 are open |
| Delete a retired key from backups, yet a restore then failed | Fixed (10302) |
| A receipt covers that node's disk, or only a quorum's | A quorum's. The page on the API was wrong |
| The list of promises is frozen, yet rows had changed unnamed | It names them. See below |
| The summary narrows nothing, yet did for a new node | Where it says less, the list holds |
| A blob outlasts its date, or ends before it if clocks stay ahead | The first stands, and 5011 is open |
| The fault model excludes all limits, or only some | Those that can fork the chain |
| No fork or loss is listed, yet the README began with them | The README also tells of the limits of the fault model |
| 7680, 1004 and 1010 are open, or fixed | Fixed. The changelog and the list were out of date |
| Four bugs under "Fixed" are open | They were fixed in part. The changelog says that some are |
| Renew backups with a script that the runbook no longer has | With `barge backup` |
| A node has three states, or four | Four. The API's description lacked `filling` |
| Local callers see the peers' addresses, or only the owner | The owner, and local callers on a test network |
| A node signs only for tokens, or for anybody with `api.open_posts` | Both pages and the help name that setting |
| The proxy verifies everything, yet passes on its nodes' refusals | Only on the Go client's routes, which that client verifies. Its page says so |
| A restore passes over the newest store if it lacks any block, or more than it adds | The second. The help was wrong |
| A restore checks as `barge verify` does, yet ignores its exit code 5 | It checks for damage. The node fetches what is only missing |
| Commands with the operator's key need `--genesis`, yet examples lacked it | They have it, and `TestEveryExampleWithTheOperatorsKeyNamesItsChain` checks that |
| A repeat gets its receipt anywhere, yet not in an outage or after a jump | The first stands, and 7150 and 5018 are open |
| A page has at most 1,000 receipts, or more by design | The first stands, and 1002 is open |
| Blobs leave the disk after two hours, or seven | Two stands, and 1001 is open |
| A reverse proxy must limit streams, yet nginx counted no records | Fixed (13408) |
| Nitro falls back by the node's trouble, the last block's age, or the server's wait | By the server's wait, while it cannot commit. The API's description was loose |
| A proof is valid for ever, yet an order voids it | It never expires. A rollback can void it |
| Without `--genesis` the nodes are believed, or still verified | They give the genesis, and must keep to it (13400) |
| A lost store is fetched from peers, yet an archive's may be nowhere else | From peers that keep it |
| The genesis fixes the retry window, or the charter | The charter. The comment was wrong |

## Promises that said less

That comparison also found where the promises had come to say less than at `b8d36700`. None of these has a small fix.

| What changed | Why, and what stands |
|---|---|
| A receipt covers a quorum's disks, and no longer the follower's own. A follower that lags answers by certified headers | [Early receipts](early-receipts.md) keep a slow follower from holding posts up. The brief's promise, that a saved blob is committed and on a quorum's disks, is whole |
| A new node votes and answers before it has its window | [Joining at the tip](joining-at-the-tip.md). It says 503 for what it lacks, and [is not `live`](wholeness.md) |
| A starved follower fetches by sync after 0.3 s, and beyond two copies gets only idle uplink | [Pulling](pulling.md) replaced the trees, in which one slow follower held up all below it |
| Equal bytes can take two slots | Only as records with different numbers, which are different posts |
| The proxy passes on its nodes' refusals and headers | Only on routes that it did not have before, for a client that verifies them |
| A read by height, also at a proxy, needs a quorum's recent word or `stale=true` | Otherwise it can be a given-up block (5015). The old behaviour was a wrong answer |
| After reboots the chain waits for followers too, and after some orders for a quorum that may be gone | Either wait prevents a fork. They are open as 5023 and 13020 |
| Releases before version 3 talk to no later one, and [nor does `5fd37a32`](version-4.md#cost) | The promise is broken once more, and the changelog says so first |
| A restored validator is faulty if `resume` or `recover` leaves out any node that knows more | That now holds only for snapshots. `barge restore` leaves a [note](restore-notes.md) |
| Ten open bugs became limits of the fault model | Each keeps its number and its marked test. What `barge restore` could still fork was fixed as a bug (10903, 10904) |
| A test network signs for local callers even where it is public | Only if it listens on loopback. A relay is 13414 |
| The README gives no bug numbers, and fewer measurements | The known issues and `BENCHMARKS.md` have them |
