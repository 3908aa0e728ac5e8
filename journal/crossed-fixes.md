# Trying to break the fixes that came with version 3

A model that wrote none of them tried these on `78f468bb`, and two scenes a few commits later, with real processes on one machine, and by the manual's steps. Networks had four validators and one to three followers, with blocks every 200 ms. The load was light: a few blobs, payloads, Alt-DA frames, Nitro batches and Celestia blobs a second, each read back afterwards. Each scene ran once unless a number is given, beside other work, so the times mean little.

It found one halt, [bug 8850](bugs/rebooted-validators-awaited-a-rotated-key.md), and no fork, loss, wrong answer or leak.

| Fix | What was tried | Outcome |
|---|---|---|
| The wait for followers (5002, 2001) | Every validator restored by the runbook's backup and rebooted, with all followers stopped. The backups were from before a charter, a signed order, or an unsigned one. Also with four signers and no copy of the store, with the followers' indexes deleted, with a `state_dir` that was lost too, and with `barge recover` before any follower ran | They waited, and named the followers. They then fetched every block, and went on after `barge recover`. Without the unsigned order they stopped at the last block that it keeps, and named it |
| The same, in plain outages | A reboot of all after a charter, after orders, and after a newcomer's rotation | The last was bug 8850 |
| Asking again after losing all sessions (5005) | Twelve rounds, each with one validator dead. The other three were killed, frozen or left alone at random for up to 12 s, and in most rounds one of two signers was killed | Four new blocks within 3.4 s of each return, with no operator |
| Reads by height (5015) | A follower and its proxy were frozen with a fresh word, and the chain was rolled back and grew past their tip. They woke with no peer, and 24 and 6 kinds of read were waiting at their ports. The same after a restart of both | None was served. With `stale=true`, those that name a height were |
| The upgrade | A network of `b8d36700` with two signers, two proxies and a replaced validator was killed under load. Three processes were killed again 1.5 s into the new build. Then a charter to version 3 | All 214 posts read back at four nodes, with the same receipts, and all 147 of the rollups' at the proxy. `barge verify` passed each home before and after. The old proxy and `barge post` worked until version 3 |
| The same, from `18e90a58` | The same scene | Likewise, with 217 posts |
| No override (7320), and endorsements | An order that undoes a change of half the validators, with `barge resume`, then with the newcomers, then a reboot without `order.json` and a second order. Also two chains of `b8d36700` that had used the override, one signed and one with `--others-stopped`, upgraded with their newcomers gone | `barge resume` was refused. Both charters endorsed. The upgraded chains went on, also through a second order |
| Periods of uptime (8255) | Node and proxy compared at every height: 315 of 1 s and 1,062 of 300 ms across the upgrade, and 43 across a rollback and a stall. One proxy had archived the given-up blocks, and was restarted | The same blobs and dates |
| Nitro's scopes (7680) | A store without a scope after a rollback, and one with `scope=none`, at a node and a proxy | Refused, and taken |
| Signing for local callers (8000) | Five routes of a real network's node without a token, and five of a proxy with a key and no secret. The peers' addresses without `--home` | All refused, nothing saved, and no address shown |
| Printed keys (8001) | A private key as a writer in eight spellings, as a revoked key, in a registry's file, as a consent, as a contact and as a namespace | All refused |
| `barge verify` (7644) | Attestations removed or cut, a cut signing log, a damaged blob beside missing attestations, damaged revocations, and no segments | 5 for the attestations alone, and 1 for the rest |
| Expiry by `Outlived` (5012) | A retention of 20 s, raised to 40 s and lowered again, with two stalls, a reboot, a late follower and a wiped one | Of 120 blobs at six nodes, none left the window sooner than 2.2 s after its receipt's date |

## Seen, and left as it is

- `barge verify` does not read `followers.json`, so it passes a home in which every copy is damaged. By the code, the node then warns and takes the list for lost, which costs at most a `barge resume`.
- A validator keeps an order's copy only if its own keys have endorsed it. One that first got the finished endorsement, or that has a signer, still needs its `order.json`. It says so, and does not vote.
- A node that never knew an undone charter neither has nor awaits its endorsement. Ask one that knew it.
- A removed validator is remembered as a follower for a day, so switching it off counts against the half that a reboot of all needs.

## Not tried

A read-only home, clocks that jump, any contract on an EVM, Nitro with a contract's scope, a real nginx, and heavy load. Nor were the fixes for partitions, slow disks, packet loss and distant buckets.
