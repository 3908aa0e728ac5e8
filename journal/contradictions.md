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
