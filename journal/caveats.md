# The caveats of the manual

At `18e90a58` the documents had 67 warnings that admit a wrong result, lost data or a leak with default settings. A warning is no fix, so a model checked each against the documents, the bug list and, where those left doubt, the code. That found bugs 7262 to 7265. A row that names neither a bug nor a test is an argument, and was not run. Each bug's own file has its present state.

## A wrong result

| Id | The caveat | What became of it |
|---|---|---|
| WR1 | Without `--genesis` a command believes a node | Fixed by [3104](bugs/the-operators-commands-can-act-on-another-chain.md) for the operator's commands, and by [7265](bugs/one-node-of-several-chose-the-chain.md) for several nodes. With one node and no genesis, the user has named no other chain than that node's |
| WR2 | An old `barge get` prints a newer manifest | Fixed by [7264](bugs/get-would-print-a-newer-manifest.md). Released programs cannot be mended |
| WR3 | `barge get` guesses between a blob and a payload | Fixed by [3103](bugs/barge-get-misreads-a-blob-that-looks-like-a-manifest.md) |
| WR4 | A client's only node can deny a blob | Not by default: that node is the user's own, and an honest one denies only on a quorum's word. No header proves absence by commitment, so a stranger's denial needs a majority of several nodes |
| WR5 | Retired keys mislead a client without a checkpoint | Open: [5037](bugs/retired-keys-mislead-a-client-that-has-only-the-genesis.md) |
| WR6 | `GetPayload` gives an old or given-up place | Fixed in [5015](bugs/a-payloads-place-can-be-a-block-that-was-given-up.md): the place is zero unless a testimony vouches for it. An older copy's receipt is true, and `Get` promises only the bytes of a hash |
| WR7 | `Verify` does not show that a block was kept | No wrong result: these offline checks say that a quorum signed, which is true. The client's reads add `CheckKept` |
| WR8 | A cut-off node serves given-up blocks | Fixed in [5015](bugs/a-payloads-place-can-be-a-block-that-was-given-up.md) |
| WR9 | A cache serves a given-up block for 15 s | No wrong result: validators sign nothing in the new era for those 15 s. Bytes by commitment match their hash at any time |
| WR10 | A made-up pointer gets data, and a proxy serves given-up frames | The first is fixed by [1004](bugs/after-an-order-a-made-up-pointer-gets-bytes.md). The second is the promise that a pointer keeps its meaning |
| WR11 | A poster without the scope has its batches skipped | Fixed by [1010](bugs/a-poster-without-the-scope-has-its-batches-skipped.md) |
| WR12 | Without a scope a false certificate stalls Nitro | No wrong result: it is refused, and only the rollup's own poster can publish one. A scope needs a contract, so it cannot be a default |
| WR13 | A contract that is installed too early calls true batches invalid | Only against the documented order of steps. Nitro does not tell the contract which batch is disputed, so it cannot check that. A move between contracts is fixed by [6310](bugs/a-batch-that-one-scope-skipped-is-served-under-the-next.md) |
| WR14 | The verifier accepts given-up blocks until it gets the order | Open: [5016](bugs/the-verifier-accepts-given-up-blocks-until-it-gets-the-order.md) |
| WR15 | The verifier accepts a fork's losing branch | Fixed by [6300](bugs/the-verifier-accepted-a-forks-losing-branch.md) and [7261](bugs/the-verifier-kept-a-void-first-charter.md) |
| WR16 | A retired quorum can forge proofs for its own heights | It takes the keys of over two thirds of a charter, which nodes erase. The contract has no other source, and refusing those heights would void true proofs. For clients this is [5037](bugs/retired-keys-mislead-a-client-that-has-only-the-genesis.md) |
| WR17 | Barge takes frames that op-node drops | Not by default: OP's frames are far smaller unless their size is raised. The frame is saved and served as promised. Nitro's larger batch is refused |
| WR18 | A hanging read or a false pointer halts op-node | No wrong result: Barge ends each read after some seconds, and its 404 for a false pointer is true |
| WR19 | A node can feed a rollup anything | Only a node that its owner has chosen to trust. The guide's first step is the proxy, which verifies |
| WR20 | A 404 by commitment can turn into bytes | No wrong result: it is true when it is given, and the blob is committed later |
| WR21 | `blob.Get` goes by the commitment that a writer sent | Open: [7263](bugs/celestias-get-served-another-writers-blob.md) |
| WR22 | A quorum's wrong clocks give wrong dates | Open where that breaks a promise: [5011](bugs/clocks-that-stay-ahead-end-a-blob-before-its-receipts-date.md) and [5018](bugs/a-jump-of-the-clocks-ends-the-retry-window.md) |
| WR23 | A repeat gets an old or expired receipt | The expired one is fixed by [5017](bugs/a-repeat-gets-a-receipt-that-has-expired.md). An old one is true |
| WR24 | Expired blobs are served after a reboot | Open: [5012](bugs/a-rebooted-or-new-node-serves-expired-blobs.md) |
| WR25 | `barge resume` after restores can fork the chain | Open: [5004](bugs/the-operator-can-leave-out-the-only-holder.md). Fixed by [6203](bugs/resume-gave-up-blocks-that-a-mark-showed.md) where a mark survives |
| WR26 | `barge recover` can give up a lock | Open: [5004](bugs/the-operator-can-leave-out-the-only-holder.md). Fixed by [4500](bugs/one-recovery-discarded-the-mark.md) and [6200](bugs/recoveries-released-the-locks-on-a-committed-block.md) where a mark or a peer remembers |
| WR27 | A snapshot or an old copy of a home is trusted | Open: [5005](bugs/an-old-home-with-its-old-mark-signs-again.md) |
| WR28 | A wiped validator takes the first day for a launch | Fixed by [3207](bugs/a-wiped-quorum-began-a-second-chain.md). With no trace anywhere it is [5002](bugs/restoring-every-machine-leaves-no-trace.md) |
| WR29 | Two processes with one key both sign | The operator must start a copy, and one such validator cannot fork the chain. A quorum of them is [5005](bugs/an-old-home-with-its-old-mark-signs-again.md) |
| WR30 | A compromised node can vote for an invalid block | No wrong result: it is one faulty validator, and the honest ones refuse that block |
| WR31 | An unsigned order does not spread | No default, and anybody could forge one that did. Nodes without it stop ([5030](bugs/after-an-unsigned-order-an-overlooked-node-stops-followers.md)), or are cut off ([5015](bugs/a-payloads-place-can-be-a-block-that-was-given-up.md)) |
| WR32 | A liar can overstate a post's age | Open: [47](bugs/false-ages-held-a-post-back.md) |
| WR33 | The status and summaries are one node's word | No wrong result from an honest node. The client proves blocks, receipts and payloads without believing them |

## Lost data

| Id | The caveat | What became of it |
|---|---|---|
| WL1 | Blobs are deleted after 18 days | No loss: that is the promise, and each receipt has the date |
| WL2 | A proxy that starts late has a gap | No loss of what it confirmed. It reports the gap, and an archive node fills it |
| WL3 | A proxy notices damage only on reading, and two must not share an archive | The first is fixed by [2602](bugs/a-live-backup-of-an-archive-had-a-hidden-hole.md) and [2801](bugs/a-restarted-proxy-forgot-damage.md): it reads the archive back. Since [2608](bugs/a-late-put-takes-headers-out-of-the-bucket.md) no put takes a record away, and `TestTwoProxiesThatShareAnArchiveLoseNoFrame` passes |
| WL4 | An archive skips ahead without its contact | No loss: it deletes nothing, reports the gap, and fills it when the contact returns ([16](bugs/a-keeper-dropped-its-blobs-in-a-second-jump.md), [4307](bugs/an-archive-loses-a-twin-that-has-rotated-and-left.md)) |
| WL5 | Replacing both archives' disks loses old blobs | The operator must destroy the last copy. The runbook says how to refresh the report first |
| WL6 | `barge prune` deletes for good | Only what the operator's own setting no longer keeps, and the command is the confirmation. It deletes nothing inside the retention |
| WL7 | An order gives up what the given nodes lack | That is its purpose. Mistakes are limited by [2505](bugs/a-corrected-order-lost-to-the-one-it-corrected.md) and [4901](bugs/a-run-without-the-key-lifted-the-age-limit.md), and a later order can bring blocks back |
| WL8 | The operator's key alone can roll the chain back | It is trusted for that, since a lost or forked quorum cannot agree to it. Nodes keep the blocks and stop. The contract's wider obedience is fixed by [5038](bugs/the-operators-key-alone-voids-any-block-in-the-verifier.md) |
| WL9 | A store that is moved aside may be the only copy | No loss: no step and no command deletes it |
| WL10 | A rollback loses short pointers, Celestia heights and changes of the registry | Pointers are fixed by [7262](bugs/a-short-pointer-could-not-be-restored.md), and revocations by [3110](bugs/a-rollback-undoes-a-revocation.md). The rest is what the order gives up |
| WL11 | A removed validator erases its only key | Open: [3214](bugs/a-removed-validator-erases-its-only-key.md) |
| WL12 | An old backup lacks rotated keys | No data is lost: a charter replaces the validator. Restoring a newer backup is fixed by [4304](bugs/a-backup-without-the-retired-key-restored-nothing.md) and [4706](bugs/keys-without-charters-restored-nothing.md) |
| WL13 | The backup's first pass spoils the last copy | Fixed with [3101](bugs/the-runbooks-restore-deleted-only-copies.md) and [4905](bugs/a-backup-passed-off-half-a-restore.md): each backup goes to a new folder |
| WL14 | Backups omit evidence and `data/abandoned/` | Neither is data of the chain. The steps after a fork, a double signature and an order now each say to copy theirs |
| WL15 | A registry that every node has lost is gone | It takes the loss of every copy, the stores' backups too |
| WL16 | `apply` and `set` remove what they do not name | That is their purpose. No blob is lost, and another change undoes it |
| WL17 | A migration is one-way | Its losses are fixed by [4300](bugs/a-migration-went-on-with-a-stale-copy.md), [4301](bugs/the-migration-destroyed-a-mounted-index.md) and [4707](bugs/a-called-off-migration-never-resumed.md). Going back is not promised |
| WL18 | Test nodes share files by hard links | Only with over 2 GiB of `--history`, which is made-up data |

## A leak, or access that was not meant

| Id | The caveat | What became of it |
|---|---|---|
| WK1 | Anybody can read every blob | No leak: publishing them is the chain's purpose |
| WK2 | A reverse proxy makes strangers local | Fixed by [3108](bugs/a-forwarded-post-counted-as-local.md). A relay that adds nothing, such as a tunnel, cannot be told from a local program |
| WK3 | Local programs can post with a proxy's key | They are meant to, since the batcher is one. The machine is trusted |
| WK4 | A private key is published as a writer | Fixed by [3010](bugs/revoking-published-a-private-key.md) and [3113](bugs/an-older-private-key-was-published.md). One in 16 keys from before 1.0.0 is also a valid public key, and is caught only if its own is known |
| WK5 | Keys are plain files | Only their owner can read them. The backup is fixed by [3107](bugs/the-runbooks-backup-leaked-the-key.md) |
| WK6 | Retired keys stay in backups | No leak: only root reads those. What a stolen quorum of them allows is [5037](bugs/retired-keys-mislead-a-client-that-has-only-the-genesis.md) |
| WK7 | A signer's first keys have been on the node | No leak: the same steps end with a rotation |
| WK8 | `--token` shows in the process list | No default: the examples use `$BARGE_TOKEN`. Secrets in logged URLs are fixed by [3009](bugs/secrets-in-urls-reach-a-proxys-log.md) |
| WK9 | A token crosses in the clear before it is refused | Fixed by [3112](bugs/the-commands-send-a-token-in-the-clear.md) for Barge's clients. No server can keep another client from sending one |
| WK10 | A signature cannot be withdrawn | It admits only the signed bytes, once. Barge's clients date it by a verified block |
| WK11 | A revoked follower gets in | Open for a node that missed it: [78](bugs/a-node-that-catches-up-admits-a-revoked-follower.md). Fixed by [3110](bugs/a-rollback-undoes-a-revocation.md) for a rollback |
| WK12 | A removed validator and old tickets keep access | Tickets are fixed by [3109](bugs/a-replaced-operators-key-still-makes-tickets.md): the proposal must choose. A leaver is meant to follow, and the command prints its revocation ([4305](bugs/the-printed-revocation-misses-a-leaver-that-rotated.md)) |
| WK13 | Anybody can post in an open commons | Not by default: it is closed except on test networks |
| WK14 | A writer can post to every Celestia namespace | As on Celestia, and only the rollup's own writers can. What that did to reads is fixed by [2701](bugs/one-small-post-stopped-a-proxys-celestia-readers.md) and [3210](bugs/a-celestia-height-expires-early.md). Open: [7263](bugs/celestias-get-served-another-writers-blob.md) and [7260](bugs/a-node-can-lack-the-pieces-of-a-celestia-height.md) |
| WK15 | A reader cannot check who posted | No leak: a quorum has checked the writer, and nothing more is promised |
| WK16 | A token is revoked node by node | A token is one node's file, which the operator has copied. Deleting `tokens/` is the documented way to do without. Restores are fixed by [3111](bugs/a-restore-revived-a-revoked-token.md) |
