# What the fixes from bug 10101 on cost

This page gathers the largest costs that [the bugs' files](bugs/README.md) name. Most fixes cost nothing, or a small file, a request or an `fsync` on a rare path. The figures are those files' own, and a row without a figure was not measured.
[Two](price-of-the-fixes.md) [earlier](cost-of-fixes.md) pages cover the fixes before these.

**The main price is availability after a disaster.** Where a node used to guess, and could fork the chain or answer wrongly, it now waits. The sum on a healthy chain is not on this page: [BENCHMARKS.md](../BENCHMARKS.md) names the commit of each of its runs.

## The chain waits for the operator more often

| Bugs | What now waits | What it prevents |
|---|---|---|
| [10903](bugs/resume-forked-the-chain-after-barge-restore.md), [10904](bugs/restored-validators-went-on-with-no-witness.md), [12450](bugs/a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md) | If the validators that were not restored are no quorum, an absent node stops the chain until it returns or an order is made. If a quorum was restored, only an order goes on, even beside a follower with every block | Restored validators replace committed blocks |
| [12744](bugs/an-empty-validator-passed-for-a-witness.md) | A validator that missed the launch counts as restored until it has joined. A power cut of all can then need an order where `barge resume` did | An empty validator passes for a witness |
| [10901](bugs/an-order-from-old-backups-ran-beside-the-later-validators.md) | An order that undoes a charter waits for that charter's validators, and for good if a third of their keys are destroyed | Two branches run side by side |
| [13350](bugs/an-order-could-not-keep-a-locked-block.md) | An order that carries a locked block over waits for a validator with its blobs. If that is lost too, it takes a second order | A block with receipts is given up |
| [13363](bugs/homes-rebuilt-by-hand-began-an-era-again.md) | If a quorum needs homes that were rebuilt by hand, and these first start after the order, it takes a second one | Those homes fork the chain |
| [10303](bugs/a-rolling-upgrade-got-followers-banned.md), [12200](bugs/an-old-signer-halted-the-chain-at-the-first-record.md), [12300](bugs/an-older-release-opened-a-newer-store.md) | The upgrade stops all nodes once, each signer is upgraded with its node, and there is no way back | Bans of honest followers, a halt, and a misread store |

## A node is ready later

| Bugs | Cost |
|---|---|
| [12350](bugs/a-stalled-refill-passed-for-live.md), [12403](bugs/a-cold-file-that-was-cut-short-passed-for-whole.md), [12701](bugs/restored-disks-were-live-before-they-had-the-attestations.md) | A node is `filling` until it is [whole](wholeness.md), so a load balancer passes it over for as long as a refill or a survey of its cold folders takes |
| [12104](bugs/a-new-disk-was-live-before-it-had-the-attestations.md) | After a change of validators, a new node first copies the attestations. That took 40 s in the bug's case |
| [10206](bugs/blobs-on-a-late-cold-disk-got-410.md) | A keeper whose cold disk is away answers 503, and not 410, for skipped blocks |
| [12204](bugs/a-slow-signer-took-its-node-away-from-clients.md) | If the chain comes to need a slow signer that its node has rested, it stalls for two block intervals and 2 s. In one run the next two blocks took 18 s |

## Posts wait longer

| Bugs | When | Cost |
|---|---|---|
| [10301](bugs/resume-refused-the-last-receipt-after-a-power-cut.md) | A follower's blocks come 3 s late | The median wait rose by 7, 52 and 55 ms in the simulator, with `fsync`s of 1, 8 and 30 ms. At a prompt follower it rose by 0, 0 and 12 ms |
| [10802](bugs/a-flood-at-a-follower-holds-up-posts-within-their-shares.md), [13200](bugs/a-flood-at-many-followers-throttles-them.md) | A burst comes through one idle follower | It waits a round trip for credit after its second full blob. Tiny posts with far gateways take a block or two to reach their full rate |
| [13451](bugs/a-flood-took-the-slots-of-posts-that-were-being-checked.md) | A post's signature is being checked | Its block can wait, at most as long as it would for bytes |
| [12907](bugs/empty-blocks-passed-over-an-outages-small-posts.md) | After an outage, with shares | The backlog may last some seconds longer. From 35 s after an outage among 520 nodes, the longest payload took 3.32 s at `d5860500` and 5.68 s at `77f044cd`, in one run each and with all other fixes between them |
| [12000](bugs/a-follower-gave-receipts-from-given-up-blocks.md) | A node's clock or its blocks are over 7.5 s off | A receipt waits for a quorum's word |
| [12002](bugs/a-lying-node-passed-a-record-off-as-a-plain-blob.md) | The registry has changed | A client's first receipts take one more request |
| [10701](bugs/later-records-keep-the-due-one-out-of-a-proxy.md) | A proxy is short of room | A later record is sent away, and uploaded again |

## Liars can do a little more

| Bugs | Cost |
|---|---|
| [12982](bugs/a-batch-too-large-for-the-links-costs-round-after-round.md) | Where links cannot carry a full block in a second, a lying proposer can hold its round for 18 s in place of 4.5 |
| [12801](bugs/a-regions-followers-fetched-blocks-that-had-crossed.md) | A validator that withholds a block can hold its followers back for 4.5 s in place of 3 |
| [10801](bugs/validators-throttled-each-other-under-a-backlog.md), [10803](bugs/a-full-validator-throttles-the-followers-that-it-has-refused.md), [13200](bugs/a-flood-at-many-followers-throttles-them.md) | A liar may send 1.26 times the offers. Lying followers can take 8 ms a second more of a core, and by calculation save up about 60 MB of credit |

## Disks and buckets work more

| Bugs | Cost |
|---|---|
| [10306](bugs/a-backup-that-lacked-a-rotten-blob-exited-with-0.md), [12550](bugs/one-rotten-shared-file-spoiled-every-backup.md) | A backup reads each new segment back, and checks some shared files again. That was not measured at the size of a real window |
| [10201](bugs/a-dead-cold-disk-was-ok.md) | A cold folder is read once a second, so its disk never spins down |
| [10402](bugs/records-stayed-unreadable-after-their-gap-had-closed.md), [10403](bugs/a-copy-of-a-proxys-folder-had-a-hole-that-nothing-reported.md), [13300](bugs/a-restart-hid-a-post-that-the-store-had-missed.md) | A proxy makes one more put for every 32 blocks with blobs, two small synced writes every 10 s, and one small write for each block and namespace |
