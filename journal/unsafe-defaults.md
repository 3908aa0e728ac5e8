# Unsafe defaults

At `f9313310` a model that wrote none of the code listed 74 places where the manual warns of a wrong result, a loss or a leak, and where the guard is off or manual. A warning is no fix. So each was judged again: where a safe default exists it is now the default.
A row that names a bug has its test in that bug's file. Any other verdict is an argument from the code and the documents, and was not run. [caveats.md](caveats.md) has the same for `18e90a58`.

Three things had to stay true: a devnet and plain `curl` need no key, a launch takes no further step, and a script that follows the last release's manual keeps working unless its user gains. Two kinds of guard met that:

- **Remember, and refuse only a contradiction.** The first use asks for nothing new. That is how a node is held to its chain, and a client to its charters.
- **Refuse only where the chain shows the harm.** A flag that every removal needs is soon given always. One that only a posting namespace needs still means something.

## A wrong result

| Case | By default | Verdict |
|---|---|---|
| 1 | `barge resume` after restores forks the chain, unless it is given the last receipt | **Changed** by [10903](bugs/resume-forked-the-chain-after-barge-restore.md): after `barge restore` it refuses while an absent node may have later blocks. After disk snapshots no program can tell: [5004](bugs/the-operator-can-leave-out-the-only-holder.md) |
| 2 | Restoring every validator forks the chain if the backups are too old to name a witness | **Changed** by [10904](bugs/restored-validators-went-on-with-no-witness.md): restored validators wait for one, or for an order. Snapshots are [5002](bugs/restoring-every-machine-leaves-no-trace.md) and [2001](bugs/restored-validators-did-not-wait-for-newcomers.md) |
| 3 | A memory snapshot, or an old copy of a moved home, passes for current | Stays: [5005](bugs/an-old-home-with-its-old-mark-signs-again.md). It looks like a restart of the process, and a remote signer needs a second machine |
| 4 | `barge recover` can give up a lock, sign twice or fork the chain | **Changed** by [12450](bugs/a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md): it refuses wherever it could fork, unless `--force` is given |
| 5 | A copy of a test network shares the original's marks, and a rehearsed order is not isolated | Stays. The copy has the same keys and genesis, so it is the same validator. A mark for each folder would let an old copy of a real home sign twice |
| 6 | A snapshot of the machine has both copies of the signing record | Stays. No program knows a folder that snapshots leave out. The mark in RAM already makes such a start wait |
| 7 | A validator from a backup older than an order can revive the abandoned branch | **Changed** by [10904](bugs/restored-validators-went-on-with-no-witness.md): after `barge restore` its note holds it back, and no era begins before a quorum of each undone charter has the order. Snapshots are [2001](bugs/restored-validators-did-not-wait-for-newcomers.md) |
| 8 | Without `--genesis`, a node chooses the chain for a command | **Changed** by [13400](bugs/a-node-could-choose-the-chain-at-every-command.md): only at its first use |
| 9 | A client's only node can deny that a blob exists | Stays. The default node is the user's own, and no header proves absence by commitment. No default can name two more nodes |
| 10 | A Go client keeps no checkpoint, so retired keys can mislead each run | **Changed** by [13401](bugs/a-client-without-a-checkpoint-forgot-its-charters.md). A first run at new nodes is [5037](bugs/retired-keys-mislead-a-client-that-has-only-the-genesis.md) |
| 11 | Clients need the number of an unsigned order | Stays. Without it they stop and say so, and only a stale read, which is off, can be wrong. Anybody could make such an order up |
| 12 | `barge get` decides by the last copy whether a commitment is a blob or a payload | Stays. If anybody saves a manifest as a plain blob, it asks, and prints nothing wrong ([3103](bugs/barge-get-misreads-a-blob-that-looks-like-a-manifest.md)). A payload's commitment must work without a flag, as in the README |
| 13 | In a plain namespace, streams yield a payload's pieces as blobs | Stays. They are blobs of that namespace, and anybody can write a manifest that names another's blob. [Both ways to hide pieces](record-routes.md) would let a stranger hide true blobs |
| 14 | Separate posts have no order, and equal bytes within an hour are saved once | Stays. That is what makes a retry safe. Order needs numbers, which plain `curl` and the rollups' protocols do not send |
| 15 | A receipt's path proves no epoch or number, and a node's routes are unverified | Stays. An honest node's answer is right, and only the reader can verify. The Go client and the proxy do, by the block |
| 16 | Repeating `barge post --take-over` saves its files twice | **Changed** by [13402](bugs/a-repeated-take-over-saved-its-files-twice.md) |
| 17 | A script takes `voting` or `height` for "has every blob" | **Changed** by [10101](bugs/a-node-was-live-with-half-a-block.md): `live`, `/readyz` and the exit code of `barge status` all say whether the node is whole |
| 18 | A cold folder's refill that stalls is called `live` | **Changed** by [12350](bugs/a-stalled-refill-passed-for-live.md) |
| 19 | An isolated node or a proxy serves a given-up frame by its pointer | Stays. A pointer means the same bytes for ever, and that is how they are saved again after a rollback |
| 20 | The verifier accepts given-up blocks until it gets the order | Stays: [5016](bugs/the-verifier-accepts-given-up-blocks-until-it-gets-the-order.md). A contract learns only what it is sent |
| 21 | Without a scope, Nitro's disputes cannot be settled | Stays. A scope names a deployed contract, so it has no default. Without one Barge refuses, and calls nothing invalid |
| 22 | After a move between Nitro contracts, the URL must list the earlier scopes | Stays. Only the rollup's owner knows its contracts, and Nitro's calls do not name them |
| 23 | Without a period, ev-node's full nodes halt under forced inclusion | Stays. Another default would renumber the heights of every running rollup. The guide's URL has the period, and forced inclusion is off in ev-node |
| 24 | Barge takes an OP frame that op-node drops, or frames out of order | Stays. OP's defaults are safe, and its user must raise a size or the concurrency. Barge saves and serves those bytes as promised |
| 25 | A second writer can make Celestia's `blob.Get` fail | Stays. It fails, and gives nothing wrong ([7263](bugs/celestias-get-served-another-writers-blob.md)). Only the rollup's own writers can cause it |
| 26 | A 404 by commitment can later turn into bytes | No wrong result. It is true when it is given |
| 27 | A quorum's clocks that are ahead give false dates, and save a retry twice | Stays: [5011](bugs/clocks-that-stay-ahead-end-a-blob-before-its-receipts-date.md) and [5018](bugs/a-jump-of-the-clocks-ends-the-retry-window.md). No setting is involved |
| 28 | With a short retention or a wrong clock, a repeat gets an old receipt | Not by default: the retention is 18 days, and the receipt is true |
| 29 | A liar can overstate the age of a post | Stays: [47](bugs/false-ages-held-a-post-back.md). With a writer's key, the Go client, the commands and the proxy sign `Barge-First-Try` by default |
| 30 | An upgraded chain stays at its old version, with that version's bugs | Stays. A new version stops every client that has not been upgraded, so the validators must approve it. New chains begin at the newest |
| 31 | After a new version, an old `barge post` without a key saves its post and times out | **Changed** by [13407](bugs/a-post-without-a-key-named-no-release.md) for later upgrades. Released programs cannot be mended |
| 32 | `Verify`, `Certify` and `Get` do not show that a block was kept | No wrong result. They say that a quorum signed, or that bytes match a hash. Every read by height adds `CheckKept` |

## Lost data

| Case | By default | Verdict |
|---|---|---|
| 33 | Blobs are deleted after 18 days, and a late proxy has a gap | Stays. That is the promise, and the proxy reports its gap |
| 34 | Replacing disks too quickly loses older blobs, since filling validators vote | Stays. No default stops a hand on a disk, and validators that sat out would halt the chain and save no blob. Since [10101](bugs/a-node-was-live-with-half-a-block.md), `live`, `/readyz` and `barge status --wait` hold until the node is whole |
| 35 | Replacing a second archive's disk too soon loses old blobs | **Changed** in part: the runbook's `barge status --wait --older` waits for the old blobs too. The line `copying` must still be read |
| 36 | An archive skips ahead after four minutes, and waits for no twin that has validated | Stays: [449](bugs/an-archive-waits-four-minutes-for-its-twin.md). A skip loses nothing: the gap gets 503, and is fetched from any contact |
| 37 | Backups share files that they never read again | **Changed:** each backup checks shared files again in turn (`TestSharedFilesAreCheckedInTurn`) |
| 38 | `barge restore` takes one store, and leaves out blobs that only another backup has | No loss since [10311](bugs/a-restore-left-out-an-archives-pruned-blobs.md). Nothing is deleted, and both commands name each backup that has blocks which the store lacks |
| 39 | After a rollback, `barge restore` brings back the given-up store | No wrong answer. The first peer passes a signed order on, and without a quorum's word the node serves nothing by height. Since [10312](bugs/a-restore-took-the-given-up-store.md) a store from after the order goes first. An older one must still be moved by hand |
| 40 | A backup from before a rotation lacks the new keys | Stays. No backup can hold a key that is made later. The rotation asks for a new backup, and a restored node names the key that it lacks |
| 41 | The old scripts' backups lack attestations, and what is behind a link | **Changed:** `barge backup` takes both. No release can mend a backup that is made |
| 42 | A removed validator that never rotated has its only key erased | Stays: [3214](bugs/a-removed-validator-erases-its-only-key.md). A retired key that is kept allows a long-range attack. The node makes its next key by itself |
| 43 | If an order undoes a charter whose keys are destroyed, the chain must launch anew | Stays: [13020](bugs/an-order-cannot-replace-destroyed-validators.md). To go on without those validators could fork the chain |
| 44 | `barge order` gives up every block that the given nodes lack | That is its purpose. Since [13350](bugs/an-order-could-not-keep-a-locked-block.md) it carries a locked block over. It names what it gives up, deletes nothing, and a later order can return |
| 45 | A store that is moved aside, or an old cold folder, may be the only copy | **Changed:** the log says to keep them, and a node copies what it lacks from old cold folders |
| 46 | `barge prune` deletes for good, and is a step of seeding | Stays. The command is the confirmation: a node refuses to start rather than delete, and seeding prunes only a copy |
| 47 | A node starts on empty mount points | **Changed** by [12400](bugs/a-node-started-on-empty-mount-points.md) and [13258](bugs/a-first-start-used-an-empty-mount-point.md) |
| 48 | An archive without its index and catalog cannot place some blobs of 1.0.0 | No setting is involved: [3205](bugs/an-archive-deleted-blobs-that-no-catalog-described.md). It keeps them, and serves them by commitment |
| 49 | If no cold folder takes blobs, the fast disk fills | Stays. The alternative is to drop blobs. Posts are refused before the disk is full, and a unit that may write everywhere is less safe |
| 50 | A proxy answers a post although its store has failed | Stays. The chain has the blob for 18 days, the proxy fetches it when its store returns, and `/readyz` fails meanwhile. To refuse would stop the rollup, and save nothing that is committed already |
| 51 | A proxy does not read expired packs back | Stays. A damaged pack gives 503 and a gap, never wrong bytes, and no ordinary node could mend it. Reading all of a bucket again and again has a cost without bound |
| 52 | Two proxies in one folder share the default archive | **Changed** by [13403](bugs/two-proxies-shared-the-default-archive.md) |
| 53 | An older proxy says 503 for packed blobs that have expired | No loss. It deletes nothing, and the newer one serves them again |
| 54 | A registry that every node has lost needs a copy that the operator had to save | **Changed** by [13406](bugs/only-the-operators-diligence-kept-the-registry.md) |
| 55 | `namespace apply` removes what its file lacks, and `set` the writers that are not repeated | **Changed** by [13404](bugs/a-change-of-the-registry-stopped-a-running-rollup.md) for a namespace that is posting. `set` names the writers that it drops |
| 56 | `--ordered` and a revocation cannot be undone, and neither asks | **Changed** by [13404](bugs/a-change-of-the-registry-stopped-a-running-rollup.md) for a name that has blobs. A revocation names its one key, must be quick, and costs only a new ticket |
| 57 | A pointer that 1.0.0 mended by a second put must be restored again | Stays. The old way gave bytes to made-up pointers ([1004](bugs/after-an-order-a-made-up-pointer-gets-bytes.md)). The answer is 503, and the frame is kept |
| 58 | In a long pause of expiry, empty blocks fill the disks | **Changed** for an idle chain from version 4 on. With a misdated blob no safe default exists: [7183](bugs/empty-blocks-fill-the-disks-in-a-pause.md) |

## A leak, or access that was not meant

| Case | By default | Verdict |
|---|---|---|
| 59 | Anybody who reaches a node or a proxy can read every blob, and the metrics | No leak. Publishing blobs is the chain's purpose, and both listen on loopback by default |
| 60 | A test network, and `admin.listen`, take a relay that adds no header for a local program | Stays: [13414](bugs/a-silent-relay-passes-for-a-local-program.md). Plain `curl` must work on a devnet. A real node's admin port is off |
| 61 | A real chain whose ID looks like a devnet's signs local callers' posts | **Changed** by [10910](bugs/a-real-chain-passed-for-a-devnet.md) |
| 62 | Tokens go unencrypted to a private IP address, and TLS is off | Stays. A node that others can reach refuses tokens without TLS unless its operator has allowed them, and Barge's clients send none over a public link. TLS needs a certificate, so it cannot be on at a launch. No server can keep another client from sending a token |
| 63 | `--token` shows in the process list, and rollups have theirs in a URL | Not by default: the flag is optional, and the examples use `$BARGE_TOKEN`. OP's batcher has no other place for one, and Barge logs no URL's secret |
| 64 | One in 16 old private keys passes for a public one | **Changed** by [13405](bugs/an-old-private-key-passes-for-a-public-one.md) for contacts. A Go program's bytes stay ambiguous |
| 65 | Keys are plain files, and retired ones stay in earlier backups | Stays. A node must start unattended, and only the owner can read a home or a backup. A backup that deleted from earlier ones could destroy a last copy. Since [10302](bugs/a-backup-whose-retired-key-was-deleted-could-not-be-restored.md) the operator can delete them |
| 66 | The old scripts' `home.tar.gz` may be readable by other users | **Changed:** only the owner can read what `barge backup` writes |
| 67 | After `barge signer init`, the keys have been on the node's machine | Stays. A new key needs a charter on a live chain, and the command runs on a stopped node. The next step of the manual rotates them |
| 68 | A removed validator stays a follower until it is revoked | Stays. It must pass on its last blocks and attestations, and can read only what is public. A revocation now covers all its keys ([4305](bugs/the-printed-revocation-misses-a-leaver-that-rotated.md)) |
| 69 | A node that has missed a revocation admits that follower | Stays: [78](bugs/a-node-that-catches-up-admits-a-revoked-follower.md). No setting is involved |
| 70 | With `tickets=keep`, a replaced operator's key can make tickets | Not by default: the proposal is refused unless it chooses ([3109](bugs/a-replaced-operators-key-still-makes-tickets.md)). To void an earlier chain's tickets at an upgrade would shut its followers out |
| 71 | A token must be revoked at each node that has it | Stays. A token is one node's file, and is elsewhere only if the operator has copied it. A writer's key is revoked once, on the chain |
| 72 | A signature cannot be withdrawn, and one that is dated ahead can be used later | Stays. It admits only the signed bytes, once. Barge's clients date it by a verified block |
| 73 | A writer may post to all of a rollup's Celestia namespaces, and fence its appender | Stays. The first is so on Celestia too, and the second is how a standby takes over |
| 74 | Anybody can post to an unregistered name while the commons is open | Not by default: it is closed, except on test networks |
