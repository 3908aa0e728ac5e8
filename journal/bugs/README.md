# The numbered bugs

Independent reviews of `6dca25a` found bugs 1 to 91. Models that tested `18e90a58` found those from 2001 to 3302, and the rest turned up while others were being fixed. Each file says how the bug showed, who found it, its cause, its fix, its tests and what the fix cost.
Those that are not fixed are also in the [known issues](../../docs/known-issues.md). [bugs.md](../bugs.md) has the earlier ones.

| Bug | What went wrong | State |
|---|---|---|
| [1](a-wiped-validator-was-its-own-witness.md) | A wiped validator was its own witness, and the chain forked | fixed |
| [2](liars-used-up-a-recoverys-wait.md) | Liars used up the wait of a recovery, and the chain forked | fixed |
| [3](a-fresh-snapshot-skipped-the-listening.md) | A quorum on fresh snapshots did not listen, and forked beside a follower | fixed |
| [4](a-forgotten-vote-in-a-polka-was-overlooked.md) | A validator overlooked its own forgotten vote in a polka | fixed |
| [5](an-old-disk-made-two-proposals.md) | One old disk made two proposals for one round | fixed |
| [6](a-restore-by-the-runbook-signed-twice.md) | A restore by the runbook signed twice | fixed |
| [7](paused-node-denied-a-saved-blob.md) | A paused node said 404 for a saved blob | fixed |
| [8](slow-clock-and-lag-denied-a-saved-blob.md) | A node with a slow clock that lagged by as much said 404 for a saved blob | fixed |
| [9](one-liar-passed-off-an-old-registry.md) | One lying node of three passed off an old registry | fixed |
| [10](stale-registry-refused-a-valid-post.md) | A node refused a valid post for good, by a registry that had been replaced | fixed |
| [11](post-read-the-callers-slice-after-it-returned.md) | `Client.Post` read the caller's slice after it had returned | fixed |
| [12](nitro-fell-back-from-a-healthy-chain.md) | Nitro was told to fall back from a healthy chain | fixed |
| [13](clock-jump-deleted-blobs-early.md) | After a jump of the clocks, blobs were deleted before their expires_at | fixed |
| [14](old-damage-shut-out-new-repairs.md) | An archive with old damage that nobody could mend stopped repairing | fixed |
| [15](a-follower-never-dialed-its-archive.md) | A follower never dialed an archive among its contacts | fixed |
| [16](a-keeper-dropped-its-blobs-in-a-second-jump.md) | A node with storage.keep dropped what it was to keep in a second jump | fixed |
| [17](one-slow-node-cost-follow-its-blobs.md) | One slow node of three made `Follow` fall behind until its blobs expired | fixed |
| [18](no-blob-was-served-once-every-index-was-lost.md) | No blob was served again once every node had lost its index | fixed |
| [19](old-disk-served-expired-blobs.md) | A node on an old disk served expired blobs before it had caught up | fixed |
| [20](verify-accepted-times-that-wrap-around.md) | `Block.Verify` accepted times that wrap around | fixed |
| [21](a-replayed-seal-stopped-the-chain.md) | A replayed seal stopped the chain | fixed |
| [22](silent-followers-kept-a-validator-behind.md) | Silent followers kept a validator from catching up | fixed |
| [23](slow-readers-got-honest-sessions-shed.md) | Followers that read slowly got honest sessions closed | fixed |
| [24](go-mod-allowed-a-go-whose-tls-deadlocks.md) | go.mod allowed a Go whose TLS lets a follower freeze a node | fixed |
| [25](an-upstream-filled-its-followers-disks.md) | A faulty upstream filled the disks of its followers | fixed |
| [26](withdrawn-offers-kept-posts-out.md) | Two liars that withdrew their offers kept nearly every post out of the blocks | fixed |
| [27](silent-offers-kept-posts-out.md) | Twenty liars that offered and stayed silent kept nearly every post out of the blocks | fixed |
| [28](ending-signatures-silenced-an-origin.md) | One sequencer silenced a validator's posts with signatures that were about to end | fixed |
| [29](a-slow-neighbour-kept-a-region-behind.md) | One slow neighbour kept a returning region behind | fixed |
| [30](a-dribble-of-expired-blocks-put-off-a-rebase.md) | A dribble of expired blocks put off a rebase for ever | fixed |
| [31](header-fields-took-a-gigabyte.md) | A stranger took a node past 1 GB with request headers | fixed |
| [32](nitro-reads-took-a-gigabyte.md) | Strangers took a node past 1 GB with Nitro reads | fixed |
| [33](stripes-piled-up-in-a-stall.md) | One liar grew a proposer's memory without bound during a stall | fixed |
| [34](a-liar-undid-a-recovery.md) | A liar undid a recovery two blocks later | fixed |
| [35](the-shorter-branch-halted-the-chain.md) | Choosing the shorter branch of a fork halted the chain | fixed |
| [36](a-given-up-node-left-its-certificate.md) | A node that was given up left a certificate that halted the chain | fixed |
| [37](a-trace-during-a-rebase-wedged-sync.md) | A trace during a rebase wedged sync | fixed |
| [38](repaired-segments-were-never-pruned.md) | Repaired segments were never pruned | fixed |
| [39](a-follower-on-a-tight-link-never-caught-up.md) | A follower on a tight link never caught up after a pause | fixed |
| [40](stuck-loop-never-answered-a-post.md) | A node whose loop was stuck never answered a post | fixed |
| [41](half-closed-connections-took-a-core.md) | Idle half-closed connections took a whole core | fixed |
| [42](made-up-contacts-took-memory-for-good.md) | Made-up contacts took a follower's memory for good | fixed |
| [43](a-hangup-dropped-what-was-queued.md) | A hangup right after Connected dropped what was queued | fixed |
| [44](backlog-was-marked-as-a-flood.md) | A rollup's backlog was marked as a flood, and lost its share | fixed |
| [45](backlog-lacked-tokens.md) | A rollup's backlog lacked tokens | fixed |
| [46](post-passed-over-behind-batches.md) | A post within its share was passed over behind batches | fixed |
| [47](false-ages-held-a-post-back.md) | A liar held back a rollup's oldest post with false ages on copied offers | partly fixed |
| [48](idle-share-prolonged-an-outage.md) | Once any share was reserved, clients waited up to 87 s after an outage of 60 | fixed |
| [49](restart-withdrew-the-prompt-503.md) | A restart during an outage withdrew the prompt 503 | fixed |
| [50](slow-chain-sent-clients-away.md) | A slow chain sent clients away with 503 | fixed |
| [51](post-lost-its-age-at-another-node.md) | A post that failed over lost its age | fixed |
| [52](a-frozen-node-held-up-every-refusal.md) | A frozen node held up every refusal | fixed |
| [53](a-withheld-post-waited-while-others-were-saved.md) | A node that withheld one post and saved the others held it for 47 s | fixed |
| [54](strangers-delayed-posts-on-little-cpu.md) | Strangers delayed token holders' posts by 20 s when nodes had little CPU | partly fixed |
| [55](liars-kept-followers-searching.md) | Liars kept followers searching for an upstream for days | fixed |
| [56](a-long-lineage-got-an-honest-follower-banned.md) | A long lineage got an honest follower banned | fixed |
| [57](a-restarted-node-banned-an-honest-peer.md) | A node that restarted while syncing banned an honest peer | fixed |
| [58](junk-stripes-throttled-honest-relays.md) | Junk stripes got honest relays throttled in small regions | fixed |
| [59](the-survey-missed-a-lost-catalog-file.md) | The survey missed a lost newest catalog file | fixed |
| [60](status-had-a-rebuild-and-a-height.md) | For a moment a status had both a rebuild and a height | fixed |
| [61](a-foreign-store-was-taken-over.md) | Another release's peers were banned, and a foreign store was taken over | fixed |
| [62](one-start-deleted-an-archive.md) | One start without its setting deleted an archive | fixed |
| [63](a-keeper-fetched-only-the-chains-window.md) | A node with storage.keep and a new disk did not fetch what it was to keep | fixed |
| [64](a-second-rebuild-forgot-mended-blobs.md) | A second rebuild deleted a blob that the first had mended, or refused to open | fixed |
| [65](an-abandoned-stream-ended-a-validator.md) | A stream of an abandoned branch ended a validator at every start | fixed |
| [66](remembered-votes-halted-a-restore.md) | Remembered votes halted a restored chain for good | fixed |
| [67](repeats-stalled-large-blocks.md) | With large blocks, one client stalled the chain with batches of repeats | fixed |
| [68](an-empty-disk-replayed-an-archive.md) | An empty disk fetched the whole history from an archive | fixed |
| [69](wide-clock-bound-never-gave-a-404.md) | With a wide clock bound no node ever gave a 404 or a receipt | fixed |
| [70](liars-turns-sent-clients-away.md) | Five liars' turns in a row made every healthy node answer posts with 503 | fixed |
| [71](greedy-followers-took-a-validators-core.md) | Greedy followers took a validator's core by syncing | fixed |
| [72](honest-header-was-dated-too-early.md) | After a long outage an honest proposer sealed an invalid header | fixed |
| [73](a-revocation-was-never-reported-through-its-own-node.md) | A revocation was never reported through the node that it revokes | fixed |
| [74](nobody-was-paged-when-every-node-was-down.md) | Nobody was paged when every node was down | fixed |
| [75](a-power-cut-and-a-lost-index-set-the-height-back.md) | A power cut that also took the index set the height back | fixed |
| [76](repeat-got-an-ended-receipt-after-a-stall.md) | After a stall, a repeated post got a receipt that had run out | fixed |
| [77](padded-seal-closed-relays-sessions.md) | A liar's padded seal made honest relays close their own sessions | fixed |
| [78](a-node-that-catches-up-admits-a-revoked-follower.md) | A node that is catching up admits a revoked follower | partly fixed |
| [79](late-upload-got-a-final-400.md) | A cut or a pause during an upload got a valid post a final 400 | fixed |
| [80](a-post-for-another-chain-was-committed.md) | A post with the wrong genesis reported a failure, and was committed | fixed |
| [81](one-bad-blob-withheld-its-block.md) | One damaged blob kept a peer from giving the rest of its block | fixed |
| [82](a-late-archive-could-not-be-refilled.md) | An archive that began after block 1 could not be refilled from its twin | fixed |
| [83](apply-settled-nothing.md) | `barge namespace apply` reported success, and an earlier change then undid it | fixed |
| [84](committed-registry-got-409.md) | A committed registry got 409, and then came into force | fixed |
| [85](followers-never-left-their-region.md) | The followers of a region stopped while its validators were behind | fixed |
| [86](revoked-token-went-on-posting.md) | A node went on signing a payload's pieces after its token was revoked | fixed |
| [87](payload-waited-for-room-in-an-outage.md) | In an outage, a payload that waited for room got its 503 late | fixed |
| [88](a-small-share-could-never-post-a-payload.md) | A token with a small share could never post a payload | fixed |
| [89](a-slow-link-was-filled-with-copies.md) | On a slow link, three nodes failed where one succeeded | fixed |
| [90](a-wrong-genesis-claimed-an-empty-store.md) | One start with a wrong genesis made a new node refuse the right one | fixed |
| [91](setup-could-not-be-run-again-after-a-full-disk.md) | `keygen`, `genesis` and `join` could not be run again after a full disk | fixed |
| [92](tiny-batches-outlasted-their-round.md) | A block of many tiny batches outlasted its round | fixed |
| [93](remove-denied-a-name-that-was-then-registered.md) | `barge namespace remove` denied a name that was then registered | fixed |
| [94](post-exited-with-1-after-it-had-committed.md) | `barge post` exited with 1 after it had committed, and was deaf while it read | fixed |
| [95](new-payload-expires-with-a-shared-piece.md) | A new payload expires with a piece that it shares with an older one | fixed |
| [96](the-procedure-for-a-fork-ended-an-archive.md) | The procedure for a fork ended an archive for good | fixed |
| [97](refusals-by-the-share-were-not-counted.md) | A token holder's 429s were missing from the metric of posts | fixed |
| [98](slow-lookups-kept-a-follower-from-connecting.md) | Slow lookups kept a follower from connecting | fixed |
| [99](malformed-query-was-dropped.md) | A malformed query was dropped in silence | fixed |
| [100](a-refused-node-did-not-say-why-it-stalled.md) | A revoked follower's status did not say why it had stalled | fixed |
| [101](a-revoked-key-of-zeros-spoiled-every-listing.md) | Revoking a key of zeros spoiled every listing of the registry | fixed |
| [102](a-low-uplink-setting-keeps-a-node-behind.md) | An uplink setting that is too low keeps a node behind for good | fixed |
| [103](cut-off-node-sat-out-an-inquiry.md) | A node that had just been cut off sat out the five seconds of an inquiry | fixed |
| [104](an-abandoned-certificate-halted-the-chosen-chain.md) | Below a settled height, an old certificate halted the chain, and an old disk went unnoticed | fixed |
| [105](a-paused-archive-was-outvoted.md) | A paused archive was outvoted by nodes that said "expired" | fixed |
| [106](a-failed-recovery-was-carried-out-later.md) | A recovery that had failed was carried out later | fixed |
| [107](a-validator-waited-for-its-own-answer.md) | An archive validator with a new disk waited for an answer from itself | fixed |
| [108](a-contact-that-was-down-held-up-a-new-disk.md) | A keeper or an archive with a new disk never caught up while one contact was down | fixed |
| [109](a-wiped-validator-waits-for-answers.md) | One cut link or one liar keeps a wiped validator out | fixed |
| [110](a-late-answer-lifted-the-fence.md) | A late answer let a validator sign twice | fixed |
| [111](a-forgotten-lock-counted-as-explained.md) | A forgotten lock counted as explained in a later round | fixed |
| [112](a-recovery-ignored-a-polka.md) | A recovery ignored the polka that an honest peer showed | fixed |
| [113](restored-validators-vouched-for-each-other.md) | Restored validators vouched for each other, and signed twice | fixed |
| [114](a-start-used-up-the-order-to-disown.md) | A start before the store was moved used up the order to disown | fixed |
| [115](failed-round-cost-a-rollup-two-blocks.md) | A flooder's failed round cost a rollup's post two blocks | fixed |
| [116](followers-all-fetched-the-same-blocks.md) | The followers of a returning region all fetched the same blocks | fixed |
| [117](ordinary-nodes-were-taken-for-archives.md) | Ordinary nodes were taken for archives | fixed |
| [118](part-headers-took-600-mb.md) | The headers of a batch's parts took a node to 620 MB | fixed |
| [119](cut-off-node-showed-a-replaced-registry.md) | A node that had just been cut off showed a replaced registry as the one in force | fixed |
| [120](a-keeper-jumped-over-what-its-twin-was-sending.md) | A keeper gave up its whole window while its twin was sending it blocks | fixed |
| [121](a-keeper-took-the-window-of-a-stale-contact.md) | A keeper with a new disk took the window of a contact that was behind, and stood still | fixed |
| [122](a-keeper-did-not-wait-for-a-twin-that-was-a-validator.md) | A keeper with a new disk did not wait for a twin that was a validator | fixed |
| [123](nothing-checked-the-files-of-headers.md) | Nothing checked the files of headers or the label | fixed |
| [124](a-rewind-that-went-too-far-ended-an-archive.md) | A rewind that went too far ended an archive | fixed |
| [125](a-keeper-that-was-cut-off-after-its-jump-stood-still.md) | A keeper that is cut off just after its jump stands still | fixed |
| [126](padded-offers-kept-blocks-small.md) | Padded copies of offers held honest blocks to two posts | fixed |
| [127](false-age-starved-plain-clients.md) | One client's false ages starved the others at its node | fixed |
| [128](ledger-filled-a-node-with-bytes.md) | One writer took a node to 2 GB | fixed |
| [129](two-outages-made-a-rollup-a-flood.md) | Two outages in a row got a lawful rollup proved a flood | fixed |
| [130](a-lying-upstream-put-off-the-503-again-and-again.md) | A lying upstream put off the 503 again and again | partly fixed |
| [131](a-followers-503-came-a-second-late.md) | A follower's 503 came a second late | partly fixed |
| [132](a-follower-that-missed-a-round-sent-clients-away.md) | A follower that missed a round sent its clients away | fixed |
| [133](a-lost-registry-was-not-looked-for-in-its-block.md) | A lost registry was not looked for in its block | fixed |
| [134](a-stalled-node-gave-a-payloads-receipt.md) | A stalled node gave a payload's receipt | fixed |
| [140](flood-dated-ahead-was-not-proved.md) | A flood that dated its signatures ahead was not proved one | fixed |
| [141](a-recovery-on-the-abandoned-branch-prevented-the-next.md) | A validator that was recovered on the abandoned branch could never vote on the shorter one | fixed |
| [142](a-vote-of-the-abandoned-branch-looked-like-a-lost-disk.md) | Below a settled height, a liar makes a sound validator believe that it has lost its disk | fixed |
| [143](greedy-followers-kept-an-honest-one-behind.md) | Greedy followers kept an honest follower behind | fixed |
| [144](a-peer-that-was-just-prompt-held-sync-back.md) | A peer that was only just prompt held sync back | fixed |
| [147](the-oldest-posts-were-turned-away-after-an-outage.md) | The oldest posts were turned away after an outage | fixed |
| [148](a-peer-that-was-hung-up-passed-for-just-heard.md) | A peer that had been hung up passed for one that was just heard | fixed |
| [149](a-power-cut-in-a-recovery-lost-the-lock.md) | A power cut in a recovery lost the lock, and the chain forked | fixed |
| [150](an-answer-from-a-new-store-lifted-the-fence.md) | A late answer from a validator with a new store let an old disk sign twice | fixed |
| [151](a-late-adoption-was-not-fenced.md) | A statement that was adopted after a recovery did not fence its round | fixed |
| [152](the-runbooks-restore-could-fork.md) | The runbook's restore of many validators could fork the chain | fixed |
| [153](no-status-named-the-blocks-to-give-up.md) | No status named the height to give up if the signing logs were kept | fixed |
| [154](a-floor-outlived-its-branch.md) | A floor of the abandoned branch kept validators out of the chosen one | fixed |
| [155](an-order-to-disown-was-carried-out-again.md) | An order to disown dropped sound signing records, and the chain forked | fixed |
| [156](a-node-on-the-abandoned-branch-said-nothing.md) | A node that was left on the abandoned branch served it, and did not say so | fixed |
| [157](blobs-outlive-their-window.md) | Blobs outlive their window by hours, and by every outage | fixed |
| [158](a-full-disk-forgot-what-it-had-pruned.md) | A full disk forgot what it had pruned | fixed |
| [159](a-proposer-can-split-a-writers-batch.md) | A lying proposer could split a writer's batch, or change its order | fixed |
| [160](false-pieces-cost-an-honest-proposer-its-round.md) | False pieces cost an honest proposer its round | fixed |
| [161](a-silent-node-holds-up-expired.md) | A silent node holds up "expired" | partly fixed |
| [162](a-liar-and-a-cut-off-node-passed-off-a-registry.md) | A liar and a node that was just cut off passed off a replaced registry | fixed |
| [163](a-receipt-that-had-run-out-settled-a-post.md) | A receipt that had run out settled a post | fixed |
| [164](a-refused-signature-was-committed-later.md) | A signed post that was called refused was committed later | fixed |
| [165](a-liar-filled-in-the-refusal-of-the-others.md) | One liar filled in the refusal of the others | fixed |
| [166](checking-headers-looked-like-a-stall.md) | A node that checked headers told Nitro to fall back | fixed |
| [167](a-keeper-jumped-for-ever.md) | A keeper with a new disk jumped for ever while a validator was down | fixed |
| [168](a-dripping-contact-held-a-keeper-back.md) | A contact that dripped expired blocks held a keeper back | fixed |
| [169](verify-passed-a-lost-file-of-headers.md) | barge verify passed a store that had lost a file of headers | fixed |
| [170](a-registry-lost-at-run-time-was-not-written-again.md) | A registry's file that was lost while the node ran was not written again | fixed |
| [171](one-rotten-blob-at-its-twin-stopped-a-new-disk.md) | One rotten blob at its twin stopped an archive or a keeper with a new disk | fixed |
| [175](slow-heights-added-up-to-an-outage.md) | Slow heights added up to an outage, and no flood could be proved | fixed |
| [176](a-follower-dropped-anothers-post-in-silence.md) | A follower dropped another's post in silence | fixed |
| [177](the-next-proposer-dropped-what-it-had-fetched.md) | The next round's proposer dropped what it had fetched | fixed |
| [178](a-backlog-can-outlast-twenty-seconds.md) | A minute's backlog can outlast twenty seconds | fixed |
| [179](flooders-turns-in-a-row-delay-a-rollup.md) | Flooders' turns in a row delay a rollup | fixed |
| [181](recovering-validators-disagreed-on-passing.md) | Validators that recovered together disagreed on passing, and the first block took minutes | fixed |
| [182](a-second-restore-ignored-remembered-votes.md) | A quorum that was put back again below a settled height ignored its remembered votes, and forked | fixed |
| [187](a-block-that-had-waited-hid-a-pause.md) | A block that had waited in a socket hid a pause | fixed |
| [193](a-follower-adopted-its-way-past-the-bound.md) | A follower filled a standby with posts that were there already | fixed |
| [194](empty-blocks-made-up-an-outage.md) | Liars' empty blocks made up an outage whose backlog was still there | fixed |
| [195](older-tokens-never-lapsed.md) | Older tokens never lapsed, so a flood was never proved | fixed |
| [196](a-restart-forgot-the-outages.md) | A restart forgot the outages, and a lawful backlog got 429 | fixed |
| [197](a-standby-that-was-behind-lost-a-post.md) | A standby that was catching up lost a post in silence | fixed |
| [198](a-late-follower-holds-a-backlog-back.md) | A follower whose blocks come late holds a backlog back | fixed |
| [200](a-keeper-left-out-its-older-blocks.md) | A keeper left its older blocks out of its answers | fixed |
| [201](a-skipped-copy-of-a-manifest-hid-a-payload.md) | A skipped copy of its manifest hid a payload | fixed |
| [202](a-keeper-did-not-ask-a-twin-that-was-back.md) | A keeper did not ask a twin that was back with the blocks | fixed |
| [203](a-new-archive-did-not-start-from-a-keeper-that-had-jumped.md) | A new archive did not start from a keeper that had jumped | fixed |
| [204](a-store-with-only-shelves-started-as-empty.md) | A store that had its blobs on shelves started as empty | fixed |
| [205](a-filled-block-hid-lost-entries.md) | A filled block hid lost entries of the catalog | fixed |
| [213](giving-up-blocks-stranded-half-of-the-validators.md) | Giving up blocks stranded half of the validators | fixed |
| [214](a-named-block-kept-the-abandoned-record.md) | Naming a block of the chosen branch kept a validator's record of the abandoned one | fixed |
| [215](a-keeper-gave-up-before-its-twin.md) | A keeper said 410 while its twin was still searching | fixed |
| [216](a-rebuilding-node-answered-reads.md) | A node that was rebuilding its index answered some reads with 200 | fixed |
| [217](a-rebuild-made-up-a-damaged-block.md) | A keeper's rebuild made up a damaged block, which hid a blob that it held | fixed |
| [218](early-followers-kept-all-later-ones-out.md) | With few validators, the early followers kept all later ones out | fixed |
| [219](a-validator-fed-by-a-follower-swallowed-posts.md) | A validator that was cut off from the others, but fed by a follower, stayed ready and saved no post | fixed |
| [220](blocks-above-the-settled-height-came-back.md) | Given-up blocks above the settled height were served, and stopped the chain | fixed |
| [221](a-validator-signed-on-given-up-blocks.md) | A validator that started with given-up blocks signed on them, and locked itself out | fixed |
| [222](a-made-up-era-cleared-a-quorum.md) | An era that the signers had made up cleared them of signing twice | fixed |
| [223](a-refused-signing-log-was-rewritten.md) | A signing log of an older release was rewritten before it was refused | fixed |
| [224](the-stopwatch-held-up-long-intervals.md) | Validators that had just started held a chain with long intervals up | fixed |
| [225](a-blackout-stranded-a-validator-in-a-late-round.md) | A blackout stranded a validator in a late round | fixed |
| [226](the-height-after-a-skip-was-signed-twice.md) | The height after a skip was signed twice | fixed |
| [227](a-liar-stalled-a-height-by-timing-its-lapses.md) | A liar stalled a height by timing its lapses | fixed |
| [230](the-catalog-overlooked-older-blocks.md) | Without its index or its label, a store overlooked its older blocks | fixed |
| [231](a-jump-dropped-anothers-post-in-silence.md) | A node that jumped dropped another's post in silence | fixed |
| [232](a-certificate-that-all-have-lost.md) | A block whose certificate every node had lost got 503, and stopped nodes that were behind it | fixed |
| [235](no-flood-was-proved-after-outages-in-a-row.md) | No flood was proved after outages in a row | fixed |
| [236](an-old-claim-of-a-flood-hid-a-later-one.md) | An old claim of a flood hid a later one | fixed |
| [237](no-flood-is-proved-after-very-long-outages.md) | No flood is proved after very long outages | partly fixed |
| [238](a-backlog-that-grew-between-outages-was-a-flood.md) | A backlog that grew between outages was marked as a flood | fixed |
| [239](followers-vouched-for-each-other.md) | Followers vouched for each other | fixed |
| [240](a-liar-passed-off-an-expired-receipt-as-the-newest.md) | A liar passed off an expired receipt as the newest | fixed |
| [241](other-nodes-refused-a-token-for-one-that-restarted.md) | Other nodes refused a token in the name of one that was restarting | fixed |
| [242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) | A client's slow clock let a liar pass off an old registry | fixed |
| [243](a-node-that-was-fed-old-blocks-gave-an-expired-receipt.md) | A node that was fed old blocks gave a receipt that had run out | fixed |
| [245](the-runbook-freed-a-twins-disk-too-soon.md) | Replacing two archives' disks by the runbook lost their old blobs | fixed |
| [246](a-client-posted-to-its-archives.md) | A client posted to its archives, and sent them its token | fixed |
| [247](two-like-registry-changes-became-one.md) | Two like changes to the registry both succeeded, and one was lost | fixed |
| [248](a-stalled-nodes-refusals-were-not-counted.md) | In an outage a token holder's 503s were missing from the metric of posts | fixed |
| [249](no-new-node-could-join-after-blocks-were-given-up.md) | After blocks were given up, no node with an empty disk could join | fixed |
| [255](a-keeper-asked-its-archive-for-no-repair.md) | After a jump, a keeper asked its archive for no repair | fixed |
| [256](a-post-is-passed-over-while-its-signature-ends.md) | A post was passed over while its signature ended | fixed |
| [265](a-quorum-without-the-order-went-on.md) | A quorum that lacked the order went on with the era's blocks, and lost a confirmed blob | fixed |
| [266](a-follower-left-behind-idled-its-upstream.md) | A follower that its region had left behind fetched one block at a time from one validator | fixed |
| [267](a-given-up-revocation-kept-later-ones-out.md) | A revocation on blocks that were given up kept later ones out of revoked.bin | fixed |
| [268](a-follower-ten-hops-away-takes-no-post.md) | A follower ten hops from a validator is never fed, and takes no post | fixed |
| [269](a-disk-emptied-at-the-launch-signed-twice.md) | A disk that was emptied at the launch signed twice | fixed |
| [270](lapses-of-an-abandoned-branch-counted.md) | Lapses of an abandoned branch counted on the chosen one | fixed |
| [271](honest-restarts-used-up-the-spans.md) | Honest restarts used up the spans | fixed |
| [272](two-disks-emptied-at-the-launch-sign-twice.md) | Two disks that are emptied at the launch sign twice | fixed |
| [280](a-raised-window-sought-nothing.md) | An archive that had begun with a shorter window never sought the history, and looked complete | fixed |
| [281](a-node-without-its-blobs-was-live.md) | A node whose blobs were gone was live before it had them back | fixed |
| [282](a-repeat-got-a-receipt-for-damaged-bytes.md) | A repeated post got its receipt while the blob was damaged, and its bytes were thrown away | fixed |
| [283](blobs-were-appended-to-an-unlinked-file.md) | New blobs were appended to a segment that had been unlinked | fixed |
| [284](a-false-edge-stopped-validators.md) | In a stall, one follower with a false edge made validators exit | fixed |
| [285](false-edges-pushed-out-linked-headers.md) | False edges pushed a run's headers out of the store's record, and the node exited | fixed |
| [290](a-follower-hung-up-on-its-child.md) | A follower hung up on its child | fixed |
| [291](a-follower-that-was-in-a-ring-took-no-post.md) | A follower that had been in a ring took no post | fixed |
| [292](a-node-that-missed-a-fork-ran-on.md) | A node that had missed a fork ran on | fixed |
| [293](a-lying-upstream-sent-a-late-followers-clients-away.md) | A lying upstream sent a late follower's clients away for good | fixed |
| [294](lying-stand-ins-displaced-an-honest-contact.md) | Lying stand-ins displaced an honest contact | fixed |
| [295](an-overlooked-node-stopped-followers-that-lacked-the-order.md) | An overlooked node stopped followers that lacked the order, and they did not say so | fixed |
| [296](a-forged-count-of-hops-hid-a-ring.md) | A forged count of hops hid a ring | fixed |
| [297](a-follower-with-nobody-to-post-to-stayed-ready.md) | A follower that got blocks, but could hand its posts to nobody, stayed ready | fixed |
| [300](a-node-unsure-of-its-branch-called-no-request-malformed.md) | A node that was unsure of its branch called no request malformed | fixed |
| [310](a-node-of-another-chain-denied-a-blob.md) | A node of another chain helped to deny a saved blob | fixed |
| [311](a-given-up-block-confirmed-a-post.md) | A block that was given up confirmed a post | fixed |
| [312](a-stream-spliced-two-branches.md) | A stream spliced two branches, and skipped saved blobs | fixed |
| [313](a-writer-kept-the-time-of-given-up-blocks.md) | A running writer kept the time of blocks that were given up | fixed |
| [314](a-slow-clock-kept-a-follower-at-a-node-that-dripped.md) | A client's slow clock kept a stream at a node that dripped | fixed |
| [315](a-vote-stood-in-for-the-proof-that-a-block-was-kept.md) | A vote stood in for the proof that a block was kept | fixed |
| [316](one-dead-node-of-two-blocked-reads-after-an-order.md) | One dead node of two blocked all reads from before an order | fixed |
| [317](a-failed-round-of-asking-was-trusted.md) | A failed round of asking was trusted for 10 s | fixed |
| [318](a-read-in-a-stall-waited-for-nodes-that-had-answered.md) | A read in a stall waited for nodes that had answered | fixed |
| [319](the-asking-of-the-nodes-ended-with-one-call.md) | The asking of the nodes ended with the call that ran it | fixed |
| [320](a-stranger-replayed-a-given-up-registry.md) | After blocks were given up, a stranger could replay their registries | fixed |
| [321](repeated-questions-filled-a-slow-link.md) | A validator's repeated questions filled its slow link with answers | fixed |
| [322](a-range-was-stated-before-it-was-served.md) | Under an order, a node stated its range after a rebuild a moment before it served it | fixed |
| [323](a-followers-log-failed-verify-for-good.md) | A follower's damaged signing log failed `barge verify` for good | fixed |
| [324](a-resumed-stream-spliced-two-branches.md) | A resumed stream of events spliced two branches | fixed |
| [325](caches-kept-given-up-blocks.md) | Caches could serve given-up blocks for 18 days | fixed |
| [326](one-rotten-blob-cost-all-later-blocks.md) | For one rotten blob the runbook gave up all later blocks | fixed |
| [327](a-committed-change-was-made-again-after-an-order.md) | A change to the registry that was committed before an order was made again | fixed |
| [328](a-keepers-jump-hid-its-blocks-from-before-an-order.md) | A keeper's jump hid its blocks from before an order | fixed |
| [330](a-resumed-rebuild-borrowed-an-earlier-record.md) | A resumed rebuild borrowed an earlier block's record, and lost the blob with it | fixed |
| [331](a-rebuild-forgot-the-blobs-of-a-lock.md) | A rebuild forgot the intact blobs of a lock, and the chain stalled | fixed |
| [332](a-block-was-not-mended-from-its-own-store.md) | A damaged block was not mended from the same bytes in another block | fixed |
| [333](a-rewind-to-a-skipped-block-failed.md) | barge rewind failed at an archive that had skipped the block | fixed |
| [334](a-rewind-went-on-after-ctrl-c.md) | barge rewind went on after Ctrl-C, and gave the blocks up | fixed |
| [340](a-node-that-lost-its-large-packets-swallowed-posts.md) | A node whose large packets were dropped stayed ready and swallowed posts | fixed |
| [341](a-401-and-a-403-made-no-refusal.md) | A 401 from one node and a 403 from another made exit code 1 | fixed |
| [342](a-partition-passed-for-a-narrow-path.md) | A partition passed for a path that drops large packets | fixed |
| [350](the-steps-for-a-rotten-blob-lost-others.md) | The steps for a damaged block in the only copy lost older blobs, or left the chain halted | fixed |
| [351](a-rotten-block-cost-an-archive-the-next-ones.md) | An archive behind a block that nobody could mend lost the intact blocks after it | fixed |
| [352](a-drip-of-lost-blocks-kept-nodes-not-ready.md) | A drip of lost blocks kept nodes not ready | fixed |
| [353](a-start-deleted-blobs-after-a-raised-window.md) | After a raised window and a lost index, each start deleted blobs that an archive held | fixed |
| [354](the-search-for-spares-was-quadratic.md) | The search for spare copies was quadratic in the repeats of a blob | fixed |
| [355](pruned-blobs-made-skipped-blocks-damaged.md) | After a raised window and a lost index, pruned blocks counted as damaged for good | fixed |
| [360](restarts-beside-another-fault-used-up-the-spans.md) | Restarts beside a broken link or a wrong clock used up the spans, and a restore signed twice | fixed |
| [361](a-flapping-link-gave-a-liar-new-steps.md) | A flapping link gave a liar new steps, and it stalled a height | fixed |
| [362](a-liar-climbs-a-wide-lapse-with-the-clocks.md) | Beside a lapse that is far too wide, a liar ends a round every 10 s | fixed |
| [363](a-liar-alternated-between-two-heights-lapses.md) | A liar alternated between the lapses of two heights, and stalled a slow one | fixed |
| [364](a-validator-that-sat-out-seemed-to-be-catching-up.md) | A validator that sat out seemed to be catching up, and a restart halted the chain | fixed |
| [370](an-outages-last-block-stayed-fresh.md) | After an outage a signed post was uploaded with the time from before it | fixed |
| [371](a-payloads-receipt-took-one-nodes-word.md) | A payload's receipt was taken on one node's word | fixed |
| [372](a-slow-inquiry-leaves-a-saved-post-pending.md) | On a very slow network a saved post stays pending | fixed |
| [373](a-validator-without-sessions-with-a-quorum-cannot-testify.md) | At a validator with two broken links a saved post stays pending | fixed |
| [376](a-dead-archive-stopped-reads-in-a-stall.md) | In a stall, a dead archive counted against a client's majority | fixed |
| [377](a-call-without-a-testimony-named-no-reason.md) | A call that got no testimony named no reason | fixed |
| [378](a-post-is-uploaded-again-as-an-outage-ends.md) | A signed post is sometimes uploaded once more as an outage ends | fixed |
| [379](refused-requests-for-a-testimony-held-memory.md) | In a stall, refused requests for a testimony held memory | fixed |
| [380](followers-that-listed-each-other-stayed-ready.md) | Followers that could hand their posts only to each other stayed ready | fixed |
| [381](a-node-that-was-behind-starved-its-followers.md) | A node that was behind starved its followers while the registry changed | fixed |
| [400](leftover-bytes-made-skipped-blocks-damaged.md) | A rebuild still made damaged blocks of some that were skipped | fixed |
| [401](a-stall-with-large-blocks-barred-a-rebuild.md) | After a stall with large blocks, a lost index was not rebuilt | fixed |
| [402](a-restart-let-junk-push-out-a-voted-blob.md) | After a restart, a liar's junk can push out a blob that the validator has voted for | fixed |
| [403](keepers-kept-each-other-searching.md) | Three or more keepers kept each other searching for minutes | fixed |
| [404](larger-slots-kept-the-formats-name.md) | A sound older store was called damaged, and not refused | fixed |
| [405](a-jump-onto-lost-certificates-did-not-say-what-it-skipped.md) | After a jump onto lost certificates, a rebuild made damaged blocks of skipped ones | fixed |
| [406](a-keeper-took-its-only-copy-for-staged-blobs.md) | A keeper that had lost its index and catalog took 400 MiB for staged blobs | fixed |
| [410](a-follower-hung-on-a-given-up-blob.md) | `Follow` hung for good on a blob of a block that was given up | fixed |
| [411](caches-kept-given-up-frames.md) | A cache served a rollup's frame for 18 days after its block was given up | fixed |
| [412](one-node-told-a-stream-late-of-an-order.md) | With one node, a stream learned of given-up blocks only once the new branch was as long | fixed |
| [413](an-empty-disk-called-a-committed-registry-stale.md) | After an order, a node on an empty disk said 409 for a committed registry | fixed |
| [414](a-listener-waited-for-the-new-branch-to-grow.md) | A resumed stream of events was silent until the new branch was as long as the old | fixed |
| [415](one-start-made-two-skips.md) | One start made validators skip twice | fixed |
| [416](a-payload-that-spanned-an-order-was-false.md) | A payload that waited through an order got the receipt of a false manifest | fixed |
| [417](an-old-testimony-served-a-long-post.md) | A testimony from before an order confirmed a receipt after it | fixed |
| [418](a-disk-error-gave-a-post-401.md) | A disk error at a node without tokens gave a valid post a 401 | fixed |
| [419](a-change-waited-for-the-new-branch-to-grow.md) | A change to the registry that waited through an order was silent until the new branch was as long | fixed |
| [420](a-rebuild-gave-up-a-block-that-shared-a-record.md) | A keeper's rebuild gave up an older block that shared a record | fixed |
| [421](a-damaged-registry-blob-was-not-mended-from-its-document.md) | A damaged registry blob was mended neither from its document nor by a repeat | fixed |
| [422](a-second-rebuild-gives-up-a-block-whose-record-was-taken.md) | A second rebuild gave up an older block whose record a skipped one had taken | fixed |
| [425](a-seal-of-a-split-batch-was-not-postponed.md) | A node that was catching up dropped the seal of a block with part of a batch | fixed |
| [430](an-order-made-an-archive-forget-its-reserve.md) | An order made an archive forget its reserve, and lose the blocks after it | fixed |
| [431](one-batch-of-the-reserve-replaced-another.md) | One batch of the reserve replaced another | fixed |
| [432](one-bit-cost-the-rest-of-a-file-of-the-reserve.md) | One flipped bit cost the rest of a file of the reserve | fixed |
| [435](the-steps-of-a-get-each-waited-for-a-frozen-node.md) | In a stall, each step of `barge get` waited for a frozen node | fixed |
| [436](a-lookup-kept-a-receipt-through-an-order.md) | A lookup that waited through an order returned a receipt that was given up | fixed |
| [437](a-given-up-block-confirmed-a-change.md) | Blocks that were given up confirmed a change to the registry | fixed |
| [438](a-testimony-that-takes-over-ten-seconds-confirms-nothing.md) | A testimony that takes over 10 s confirms nothing | open |
| [439](a-change-that-had-lost-waited-for-the-new-branch.md) | A change to the registry that had lost before an order waited until the new branch was as long | fixed |
| [446](a-slow-round-sends-a-followers-clients-away.md) | A slow round could send a follower's clients away | fixed |
| [447](a-lying-upstream-causes-a-moment-of-503.md) | A lying upstream causes a moment of 503 at a late follower | fixed |
| [448](a-node-with-an-order-withholds-sound-blocks.md) | A node with an order withholds sound blocks while it is cut off | fixed |
| [449](an-archive-waits-four-minutes-for-its-twin.md) | An archive stands still for four minutes while its twin is down | partly fixed |
| [450](a-node-that-had-jumped-withheld-its-blocks.md) | A node that had jumped withheld its blocks until it reached the newest registry | fixed |
| [451](a-lapse-of-an-earlier-run-made-an-answer-count.md) | A lapse of an earlier run made an answer count, and a validator signed twice | fixed |
| [452](a-statement-of-an-earlier-run-made-an-answer-count.md) | A statement of an earlier run made an answer count, and a validator signed twice | fixed |
| [453](a-vote-in-an-earlier-session-made-an-answer-count.md) | A vote in an earlier session made an answer count, and a validator signed twice | fixed |
| [455](a-validator-on-a-tight-link-never-catches-up.md) | A validator on a tight link never catches up | fixed |
| [456](a-draft-of-evidence-kept-a-node-down.md) | A draft of evidence kept a node down, and it named another file | fixed |
| [457](verify-called-another-releases-log-sound.md) | `barge verify` called another release's signing log sound | fixed |
| [458](two-inquiries-had-one-digest.md) | Two inquiries had one digest, and an honest validator was banned | fixed |
| [459](a-copy-of-an-answer-got-a-validator-banned.md) | A copy of an answer got an honest validator banned | fixed |
| [470](a-restart-refilled-the-buckets.md) | A restart refilled the buckets, and a flood passed a backlog over | fixed |
| [471](a-restart-emptied-a-new-shares-bucket.md) | A restart emptied the bucket of a new or lowered share | fixed |
| [472](a-restart-amid-a-long-flood-miscounts-its-tokens.md) | A restart amid a long flood miscounts its tokens | open |
| [473](waking-for-each-flooder-cost-more-than-its-budget.md) | Waking for each flooder took a flood past its budget | fixed |
| [474](an-answer-during-a-rebuild-came-without-a-lapse.md) | An answer during a rebuild came without a lapse, and another validator signed twice | fixed |
| [475](verify-passed-over-the-reserve.md) | `barge verify` passed over the reserve | fixed |
| [476](a-lapse-of-another-era-was-dropped.md) | A lapse of another era was dropped, and a validator signed twice | fixed |
| [477](liars-that-never-wait-cost-more-than-their-budgets.md) | Liars that never wait cost more than their budgets | partly fixed |
| [478](skipped-headers-were-lost-with-every-index.md) | Skipped headers were lost with every index, and the chain halted | fixed |
| [479](an-overlooked-validators-answer-stood-for-good.md) | An overlooked validator's answer stood for good, and the chain stayed halted | fixed |
| [480](a-crowd-kept-a-stage-from-giving-turns.md) | A crowd kept a stage from giving its turns | fixed |
| [481](the-bench-gave-up-at-a-passing-503.md) | The bench gave up a payload at a passing 503 | fixed |
| [482](a-gzip-upload-was-saved-compressed.md) | A gzip upload was saved still compressed | fixed |
| [483](a-byte-order-mark-became-part-of-an-address.md) | A byte order mark became part of an address | fixed |
| [484](undialable-addresses-were-accepted.md) | Addresses that nobody can dial were accepted | fixed |
| [485](anybody-could-sign-for-a-validators-key.md) | Anybody could sign for a validator's key | fixed |
| [486](tokens-crossed-the-network-in-the-clear.md) | Tokens crossed the network in the clear by default | fixed |
| [487](a-network-on-several-hosts-took-anybodys-posts.md) | A network on several hosts took anybody's posts by default | fixed |
| [488](pasted-values-were-refused.md) | Values as people paste them were refused | fixed |
| [489](a-key-that-its-group-could-read-was-refused.md) | A key that its group could read was refused | fixed |
| [490](a-token-that-root-added-got-503.md) | A token that root had added got 503 | fixed |
| [500](a-read-only-home-could-not-keep-its-revocations.md) | A read-only home could not keep its revocations | fixed |
| [510](a-live-node-refused-a-fresh-receipt.md) | A live node with a slow disk refused fresh receipts | fixed |
| [511](live-before-the-survey-had-ended.md) | A node was live before it had noticed its lost files | fixed |
| [512](lost-and-found-stopped-a-first-start.md) | A folder lost+found stopped a first start | fixed |
| [513](free-disk-was-counted-wrongly.md) | Free disk was counted in the wrong unit, and on one volume only | fixed |
| [514](the-ballast-could-become-resident.md) | The collector's ballast could take 120 MB | fixed |
| [515](liars-kept-a-follower-without-room.md) | Lying standbys could keep a follower refusing posts | fixed |
| [516](given-up-blocks-still-ended-a-window.md) | Blocks that were given up still ended a window | fixed |
| [520](a-client-stayed-on-a-dead-http2-connection.md) | A client stayed on a dead HTTP/2 connection | fixed |
| [521](the-wait-after-an-order-was-only-advice.md) | The wait after an order was only advice | fixed |
| [522](an-orders-earliest-height-was-believed-as-typed.md) | An order's earliest height was believed as typed | fixed |
| [523](a-registry-that-all-had-lost-halted-the-chain.md) | A registry that all nodes had lost halted the chain | fixed |
| [570](a-stalled-node-named-nobody.md) | A stalled node did not say who was down | fixed |
| [571](sighup-killed-a-node.md) | SIGHUP killed a node silently | fixed |
| [572](other-sites-could-not-read-blobs.md) | Other sites' pages could not read blobs | fixed |
| [573](skipped-rounds-looked-like-failures.md) | The rounds that a launch skips looked like failures | fixed |
| [574](the-unit-did-not-wait-for-the-clock.md) | The unit did not wait for the clock | fixed |
| [550](an-issued-pointer-got-404.md) | A pointer that had been issued got 404 | fixed |
| [551](a-given-up-frame-could-not-be-restored.md) | A rollup had no way back after blocks were given up | fixed |
| [552](the-guides-frame-size-stopped-an-op-chain.md) | The guide's frame size stopped an OP chain | fixed |
| [553](after-an-order-a-false-pointer-got-bytes.md) | After an order, a false pointer got bytes | fixed |
| [554](a-manifest-of-expired-pieces-stopped-celestia-readers.md) | A manifest of expired pieces stopped every Celestia reader | fixed |
| [590](a-form-was-saved-with-its-wrapping.md) | A form was saved with its wrapping | fixed |
| [591](an-order-that-was-made-again-was-ignored.md) | An order that was made again with one more draft was ignored | fixed |
| [580](a-new-keepers-range-went-back.md) | The range of a node that became a keeper went back | fixed |
| [760](a-retired-quorum-testified-past-a-checkpoint.md) | A retired quorum testified to a client that knew better | fixed |
| [761](a-checkpoint-does-not-show-that-its-charter-began.md) | A checkpoint does not show that its newest charter has begun | fixed |
| [762](a-retired-quorum-can-rewrite-its-own-blocks.md) | A retired quorum can rewrite its own blocks for a client | fixed |
| [763](a-client-refused-a-batch-by-an-old-block-size.md) | A client refused a batch by an earlier `block_bytes` | fixed |
| [780](a-head-was-below-a-recorded-precommit.md) | A validator whose store had lost a block signed a head below its last precommit | fixed |
| [680](lost-shards-delay-a-bare-quorum.md) | Lost shards delay a bare quorum | partly fixed |
| [700](a-large-batch-was-passed-over-for-ever.md) | An idle chain passed over a large batch until it timed out | fixed |
| [740](a-held-commit-kept-a-liars-turns.md) | A liar that held its commit back kept its turns | fixed |
| [741](a-commit-for-a-few-slowed-every-height.md) | A commit that was shown to a few slowed every height | fixed |
| [720](a-stranger-could-foresee-a-manifests-salt.md) | A stranger could foresee a manifest's salt, and a payload expired before its receipt's date | fixed |
| [721](a-node-could-hide-a-testified-blocks-blobs.md) | A node could hide the blobs of a block that `Testimony.Verify` returned | fixed |
| [820](an-unreadable-piece-counted-as-missing.md) | A piece that the store could not read counted as missing | fixed |
| [821](a-follower-overflowed-its-outboxes-without-end.md) | A saturated follower overflowed its outboxes without end | fixed |
| [822](gifts-without-bytes-filled-every-turn.md) | Gifts without bytes could fill every turn | fixed |
| [920](retired-keys-were-erased-early.md) | An outage while a charter was pending had retired keys erased early | fixed |
| [921](an-order-could-return-to-erased-keys.md) | An order could take the chain back to keys that had been erased | fixed |
| [922](a-new-operators-key-signed-nothing.md) | A charter could name an operator's key that nobody held | fixed |
| [923](a-signer-voted-against-its-lock.md) | A signer voted against its lock if its node asked | fixed |
| [840](mute-relays-cost-a-thin-row-its-round.md) | Mute relays cost a thinly dealt row its round | fixed |
| [841](a-large-block-for-just-enough-cost-honest-rounds.md) | A large block that was dealt to just enough validators cost honest rounds | fixed |
| [924](a-first-rotation-closed-the-api.md) | A new network key closed the node's API | fixed |
| [860](expired-blobs-came-back-after-a-stall.md) | Expired blobs came back for a second after a stall | fixed |
| [925](a-vote-overtook-its-senders-charter.md) | A node that restarted under an earlier charter banned an honest peer | fixed |
| [940](a-call-that-ended-restarted-the-wait-for-a-frozen-node.md) | A call that ended restarted the wait for a frozen node | fixed |
| [926](contacts-did-not-follow-the-charter.md) | Nodes went on preferring the validators that had left | fixed |
| [842](the-gauge-took-slow-links-for-gigabits.md) | The gauge took slow links for gigabits | fixed |
| [861](the-benchmark-called-a-true-receipt-false.md) | The benchmark called a true receipt false | fixed |
| [927](blocks-were-slow-after-a-boundary.md) | Blocks were slower for half a minute after each change of the charter | fixed |
| [980](a-stored-ancestor-hid-true-blocks.md) | A stored ancestor made true blocks count as given up | fixed |
| [981](a-syncing-node-named-an-old-charter.md) | A syncing node named an old charter as the one in force | fixed |
| [960](a-replaced-order-bound-the-contract.md) | An order that had been replaced still bound the contract | fixed |
| [982](an-earlier-operators-registry-got-400.md) | An earlier operator's registry got 400 | fixed |
| [928](a-slow-handover-sent-clients-away.md) | A slow change of replicas sent waiting clients away | fixed |
| [1000](a-silent-validator-holds-a-recovery-up.md) | A silent validator holds a recovery up | open |
| [1001](blobs-leave-the-disk-late.md) | Blobs leave the disk over seven hours past their window | open |
| [1002](a-page-can-have-over-a-thousand-receipts.md) | A page can have over 1,000 receipts | open |
| [1003](a-contact-gets-in-without-a-ticket.md) | A contact gets in without a valid ticket | fixed |
| [1004](after-an-order-a-made-up-pointer-gets-bytes.md) | After an order, a made-up long pointer gets the bytes of another height | fixed |
| [1100](the-contract-could-not-take-some-orders.md) | The contract could not take an unsigned order, or one of an earlier operator | fixed |
| [1101](a-false-pointer-stalled-a-dispute.md) | A false pointer stalled a Nitro dispute | fixed |
| [1105](a-void-charter-with-a-lost-key-binds-the-contract.md) | A void charter whose operator's key is lost binds the contract | fixed |
| [1102](a-retired-sets-last-blocks-were-never-attested.md) | The last blocks before a wholly new set were never attested | fixed |
| [1104](a-validator-stopped-collecting-after-a-rotation.md) | A validator stopped collecting attestations once it had a new network key | fixed |
| [1005](a-revived-order-drops-no-charter.md) | An order that counts again drops no charter in the contract | fixed |
| [1006](a-followers-key-ran-twice-unnoticed.md) | A follower's key runs twice unnoticed | fixed |
| [1007](a-node-that-was-behind-called-a-registry-invalid.md) | A node that is behind calls a committed registry invalid | fixed |
| [1107](a-rebuild-that-ended-between-replicas-went-unreported.md) | A rebuild that ended between two replicas was never reported | fixed |
| [1103](a-leaver-kept-its-voting-key.md) | A leaver that had never rotated kept its voting key for ever | fixed |
| [1060](liars-took-two-parts-of-the-commons.md) | Liars took two parts of the commons, and honest posts waited for minutes | partly fixed |
| [1061](the-simulator-walked-millions-of-rounds.md) | The simulator walked millions of rounds | fixed |
| [1080](a-late-tree-never-caught-up.md) | A tree that was late once never caught up | fixed |
| [1081](a-slow-root-holds-up-the-only-tree.md) | A slow root holds up the only tree of a region | fixed |
| [1008](a-keeper-waited-for-a-validator-that-had-left.md) | A keeper waited for a validator that had left | fixed |
| [1009](empty-blocks-were-shelved-without-certificates.md) | Empty blocks that nobody held were shelved without certificates | fixed |
| [1010](a-poster-without-the-scope-has-its-batches-skipped.md) | A Nitro poster without the scope has its saved batches skipped | fixed |
| [1120](a-private-key-was-registered-as-a-writer.md) | A private key was registered as a writer | fixed |
| [1121](a-validator-without-its-new-keys-followed-in-silence.md) | A validator without its new keys followed in silence | fixed |
| [1062](repeated-questions-got-repeated-answers.md) | Repeated questions for votes got the same answer each time | fixed |
| [1063](posts-crowd-out-shards-on-slow-links.md) | Followers' posts crowd out the shards on slow links | fixed |
| [1064](a-coming-proposer-fetches-twice.md) | A coming proposer fetches the same posts twice | fixed |
| [1180](a-spare-prevote-took-evidence-with-it.md) | A prevote that was never verified took evidence with it | fixed |
| [1181](a-repeated-row-held-sync-off.md) | An upstream that repeated one row held sync off | fixed |
| [1182](a-revived-order-kept-the-contracts-start.md) | An order that counts again left the contract's first charter standing | fixed |
| [1183](a-void-charter-shut-a-contact-out.md) | A node with a void charter refused the contact that had the order | fixed |
| [1065](stripes-for-failed-rounds-exceed-the-bound.md) | Stripes for failed rounds exceed the bound on work | open |
| [1066](an-emptied-newcomer-banned-a-validator.md) | An emptied newcomer banned an honest validator | fixed |
| [1160](a-short-window-left-a-manifest-no-time.md) | A short retry window left a manifest no time | fixed |
| [1161](a-late-liar-stood-in.md) | A late Byzantine proposer got another turn as a stand-in | fixed |
| [1162](a-lossy-return-can-take-ten-seconds.md) | A return over lossy links can take ten seconds | fixed |
| [1163](payloads-clog-a-chain-with-a-short-window.md) | Payloads clog a chain with a short retry window | partly fixed |
| [1164](a-height-skipped-rounds-twice.md) | A height skipped rounds twice | fixed |
| [1200](a-newer-copy-hid-a-receipt-that-held.md) | A newer copy hid a receipt that still held | fixed |
| [1201](a-read-during-a-repair-missed-new-damage.md) | A read during a repair missed new damage in the archive | fixed |
| [1202](a-pause-erased-every-age.md) | A pause erased every age that a node had noted | fixed |
| [1203](a-post-without-a-body-kept-its-turn.md) | A post that read no body kept its turn until its commit | fixed |
| [1220](leavers-told-late-followers-that-they-were-cut-off.md) | Leaving validators told late followers that they were cut off | fixed |
| [1221](a-charter-that-an-earlier-order-voided-stopped-a-node.md) | A charter that an earlier order had voided stopped an empty node | fixed |
| [1222](a-follower-never-took-up-late-addresses.md) | A follower never dialed validators whose addresses came after the boundary | fixed |
| [1260](a-proposer-drew-lots-without-end.md) | A proposer drew lots without end | fixed |
| [1310](far-validators-counted-as-silent.md) | Far validators counted as silent on a quick chain | fixed |
| [2001](restored-validators-did-not-wait-for-newcomers.md) | Restored validators did not wait for members that had joined since | partly fixed |
| [2002](recover-went-by-a-pending-charter.md) | `barge recover` went by a pending charter | fixed |
| [2003](restarted-newcomers-halted-the-chain.md) | Newcomers that had only restarted halted the chain | fixed |
| [2004](a-retired-network-key-outlasts-a-revocation.md) | A retired network key outlasts a revocation | fixed |
| [2005](a-returning-validator-refuses-a-newcomer-that-has-rotated.md) | A returning validator refuses a newcomer that has rotated | fixed |
| [2006](a-node-that-missed-a-rotation-denies-an-open-proposal.md) | A node that missed a rotation denies an open proposal | fixed |
| [2007](rotate-network-key-can-keep-the-network-key.md) | `rotate --network-key` can keep the network key | fixed |
| [2008](a-void-ticket-cannot-be-renewed.md) | A void ticket cannot be renewed | fixed |
| [2009](a-saved-batch-gets-413-after-the-limits-shrank.md) | A saved batch gets 413 after the limits shrank | fixed |
| [2101](signer-init-left-a-mark-that-proved-an-old-record.md) | `barge signer init` left a mark that later proved an old record | fixed |
| [2102](homes-put-back-by-a-block-replaced-it.md) | Homes that were put back by one or two blocks replaced those blocks | fixed |
| [2103](homes-from-before-an-order-dropped-its-blocks.md) | Homes from before an order dropped every block since | fixed |
| [2104](a-validator-that-knew-of-lost-blocks-released-the-others.md) | A validator that knew of lost blocks let the rebooted ones replace them | fixed |
| [2105](a-node-that-lacks-its-signers-order-cannot-start.md) | A node that lacks its signer's order cannot start | fixed |
| [2106](after-an-order-a-signer-signs-against-kept-blocks.md) | After an order a signer signs against kept blocks | fixed |
| [2107](after-an-order-a-signer-uses-a-retired-key.md) | After an order a signer uses a retired key | fixed |
| [2108](a-node-makes-a-restored-signer-forget-its-mark.md) | A node makes a restored signer forget its mark | fixed |
| [2109](a-signer-signs-a-head-below-a-verified-commit.md) | A signer signs a head below a verified commit | fixed |
| [2110](a-signer-signs-heads-in-an-era-that-nobody-ordered.md) | A signer signs heads in an era that nobody ordered | fixed |
| [2111](repeats-fill-a-signers-record.md) | Repeats fill a signer's record | fixed |
| [2112](a-node-sets-its-signers-floor-to-any-height.md) | A node sets its signer's floor to any height | fixed |
| [2113](a-slow-start-used-up-the-time-for-listening.md) | A slow start used up the time for listening | fixed |
| [2201](a-smaller-set-banned-its-own-proposers.md) | After a change in their number, validators banned each other for a full block | fixed |
| [2202](a-peer-that-refuses-to-feed-has-no-budget.md) | A peer that refuses to feed has no budget | fixed |
| [2203](one-validators-addresses-take-the-others-processor-time.md) | One validator's addresses take the others' processor time | fixed |
| [2301](manifests-with-a-wrong-size-stopped-all-posts.md) | Manifests with a wrong size stopped all posts | fixed |
| [2302](a-list-without-a-start-gets-410.md) | A list without a start gets 410 | fixed |
| [2303](waiting-manifests-keep-a-complete-payload-out.md) | Waiting manifests keep a complete payload out | fixed |
| [2304](a-backlog-spins-out-empty-blocks.md) | A backlog spins out empty blocks | fixed |
| [2305](a-large-batch-is-never-saved-after-late-blocks.md) | A large batch is never saved after late blocks | fixed |
| [2306](a-retried-payload-gets-another-commitment.md) | A retried payload gets another commitment and a second slot | fixed |
| [2307](a-node-that-posts-batches-takes-most-of-the-commons.md) | A node that posts batches takes most of the commons | fixed |
| [2308](a-repeat-gets-429-in-a-backlog-of-large-blocks.md) | A repeat gets 429 in a backlog of large blocks | partly fixed |
| [2401](a-start-without-charters-deleted-blobs.md) | A start without the charters deleted blobs inside their retention | fixed |
| [2403](an-archive-denies-a-payload-that-it-holds.md) | An archive denies a payload that it holds | fixed |
| [2404](a-list-across-an-archives-gap-gets-503-for-ever.md) | A list across an archive's gap gets 503 for ever | fixed |
| [2405](an-index-on-its-own-volume-is-never-rebuilt.md) | An index on its own volume is never rebuilt | fixed |
| [2406](a-flipped-bit-in-the-ages-expired-every-blob.md) | One flipped bit in `ages.json` made a node say 410 for every blob | fixed |
| [2407](a-node-that-is-behind-calls-a-renewed-payload-expired.md) | A node that is behind calls a renewed payload expired | fixed |
| [2408](one-rotten-blob-keeps-an-archive-from-its-whole-block.md) | One rotten blob keeps an archive from its whole block | fixed |
| [2409](verify-passes-a-destroyed-draft-of-headers.md) | Verify passes a destroyed draft of headers | fixed |
| [2410](a-late-mount-overwrote-segments.md) | A disk that was mounted under a running node had its segments overwritten | fixed |
| [2501](last-block-deleted-blobs.md) | After a rollback, `barge last-block` deleted blobs inside their retention | fixed |
| [2502](a-second-order-revived-a-void-charter.md) | A second order revived a void charter, and no validator started | fixed |
| [2503](tools-went-by-a-void-charter.md) | After a rollback the commands went by the void charter | fixed |
| [2504](an-order-cost-the-holder-of-its-blocks-its-index.md) | An order that undid a charter cost the holder of those blocks its index | fixed |
| [2505](a-corrected-order-lost-to-the-one-it-corrected.md) | A corrected order lost to the one that it corrected | fixed |
| [2506](a-restored-node-threw-its-index-away.md) | A restored node threw a sound index away, and never started | fixed |
| [2508](a-node-that-missed-a-charter-refused-the-order.md) | A node that had missed a charter could not start with the order | fixed |
| [2509](a-follower-that-stops-during-a-rotation-stays-out.md) | A follower that stops during a rotation stays out | fixed |
| [2510](the-signed-old-order-does-not-spread.md) | After the upgrade, the signed `[fork]` order does not spread | fixed |
| [2511](a-chain-that-had-settled-a-fork-could-not-upgrade.md) | A chain of 6dca25a that had settled a fork could not be upgraded | fixed |
| [2512](a-rotated-validator-does-not-start-without-its-state-folder.md) | A rotated validator does not start without its state folder | fixed |
| [2513](a-rotation-that-is-repeated-after-an-order-hides-the-validator.md) | A rotation that is repeated after an order hides the validator | fixed |
| [2514](an-order-from-two-homes-was-unreadable.md) | An order from two homes could not be read | fixed |
| [2515](a-payload-that-is-repeated-across-the-upgrade-is-saved-twice.md) | A payload that is repeated across the upgrade is saved twice | partly fixed |
| [2601](a-far-proxy-never-filled-its-gap.md) | A far proxy never filled its gap | fixed |
| [2602](a-live-backup-of-an-archive-had-a-hidden-hole.md) | A backup of a running proxy had a hole that nothing reported | fixed |
| [2603](a-node-without-certificates-stops-the-archive.md) | One node that leaves certificates out stops a proxy's archive | fixed |
| [2604](one-unreadable-file-kept-a-gap-open.md) | One unreadable file kept the rest of a gap open | fixed |
| [2605](one-slow-node-costs-the-archive-its-blobs.md) | One slow node of three costs a proxy's archive its blobs | fixed |
| [2606](given-up-frames-went-with-a-void-charter.md) | An order that undid a charter took frames out of a proxy's archive | fixed |
| [2607](no-proxy-worked-after-an-unsigned-order.md) | No proxy worked after an unsigned order | fixed |
| [2608](a-late-put-takes-headers-out-of-the-bucket.md) | A late put takes headers out of a proxy's bucket | fixed |
| [2609](a-proxy-never-judges-a-given-up-certificate.md) | A proxy never judges a given-up Nitro certificate | fixed |
| [2610](celestia-reads-fail-with-the-nodes-down.md) | A proxy serves no archived Celestia height with its nodes down | fixed |
| [2611](a-proxy-refuses-in-a-stall-what-its-nodes-serve.md) | In a stall a proxy refuses frames that its nodes serve | fixed |
| [2612](a-void-charter-in-the-archive-hid-later-frames.md) | A void charter in a proxy's archive hid all later frames | fixed |
| [2613](a-slow-bucket-never-gives-a-payload.md) | Over a slow link to its bucket, a proxy never serves a large payload | fixed |
| [2614](a-restored-frame-is-found-only-on-one-nodes-word.md) | A proxy finds a restored frame only on one node's word | fixed |
| [2615](a-node-can-redirect-a-clients-requests.md) | A node can redirect a client's requests to any address | fixed |
| [2616](one-slow-node-costs-a-read-five-seconds.md) | One slow node of three costs a read 5 s | fixed |
| [2617](a-stored-block-made-the-client-panic.md) | A stored block made the client panic | fixed |
| [2618](a-restarted-proxy-forgot-an-order.md) | A restarted proxy forgot an order, and called a void certificate valid | fixed |
| [2619](a-hung-disk-left-the-proxy-ready.md) | A hung disk left the proxy ready and silent | fixed |
| [2620](readers-of-new-frames-lock-the-bucket.md) | Readers of new frames lock a proxy out of its bucket | fixed |
| [2621](an-answer-without-a-length-took-headers-out-of-the-bucket.md) | An answer without a length took headers out of the bucket | fixed |
| [2622](a-gap-hides-nitro-batches-from-before-a-charter.md) | A gap hides a proxy's Nitro batches from before a charter | fixed |
| [2701](one-small-post-stopped-a-proxys-celestia-readers.md) | One small post stopped a proxy's Celestia readers | fixed |
| [2702](a-crash-lost-attestations-for-good.md) | A crash lost attestations for good after validators were replaced | fixed |
| [2703](a-proxy-and-a-node-listed-different-celestia-blobs.md) | A proxy and a node listed different Celestia blobs | fixed |
| [2705](a-certificate-of-a-void-era-is-claimed-valid.md) | A node claims that a certificate of a void era is valid | fixed |
| [2706](a-new-verifier-refuses-the-true-handover.md) | A new verifier refuses the true hand-over | fixed |
| [2707](the-handover-command-sticks-to-a-void-charter.md) | `barge contract handover` sticks to a void charter | fixed |
| [2709](a-proxy-withholds-kept-batches-after-a-second-order.md) | After a second order, a proxy without nodes withholds kept batches | fixed |
| [2710](nitro-3-9-gets-no-proof-of-a-read.md) | Nitro 3.9 gets no proof of a read | fixed |
| [2711](nodes-serve-a-batch-that-the-contract-calls-invalid.md) | Nodes serve a batch that the contract calls invalid | fixed |
| [2801](a-restarted-proxy-forgot-damage.md) | A restarted proxy forgot the damage that it had found | fixed |
| [2802](a-repair-closed-a-gap-that-had-new-damage.md) | A repair closed a gap that had new damage | fixed |
| [2803](a-node-that-missed-a-charter-refuses-a-good-batch.md) | A node that missed a charter refuses a good batch | fixed |
| [2804](a-node-that-is-behind-approves-a-removed-writer.md) | A node that is behind approves a removed writer | fixed |
| [2806](a-longer-retention-keeps-the-short-retry-window.md) | A longer retention keeps the short retry window | fixed |
| [2807](every-node-was-unready-at-a-boundary.md) | Every node was unready at a charter's boundary | fixed |
| [2808](a-fresh-celestia-height-is-called-future.md) | A Celestia height that was just confirmed is "from the future" | fixed |
| [2809](a-payloads-receipt-ignores-the-namespace.md) | A payload's receipt ignores the namespace | fixed |
| [2810](a-false-event-id-at-the-tip-gets-200.md) | A false event id at the tip gets 200 | fixed |
| [2811](a-shorter-retention-holds-expiry-back.md) | A shorter retention holds expiry back | fixed |
| [2901](an-unmounted-disk-left-a-hidden-hole-in-the-archive.md) | An unmounted disk left a hidden hole in the archive | fixed |
| [2902](a-bad-sector-under-a-blob-keeps-a-node-down.md) | A bad sector under a blob keeps a node down | fixed |
| [2903](a-bad-sector-in-the-catalog-stops-a-node.md) | A bad sector in the catalog stops a node | fixed |
| [2904](an-index-with-a-bad-sector-is-never-rebuilt.md) | An index with a bad sector is never rebuilt | fixed |
| [2905](a-dead-name-server-keeps-a-validator-from-its-signer.md) | A dead name server keeps a validator from its signer | fixed |
| [2906](a-peers-second-address-is-never-tried.md) | A peer's second address is never tried | fixed |
| [2907](a-bucket-that-limits-rewrites-keeps-a-proxy-unready.md) | A bucket that limits rewrites keeps a proxy unready | fixed |
| [2908](the-sample-nginx-does-not-limit-reads-by-rpc.md) | The sample nginx does not limit reads by RPC | fixed |
| [2909](a-secret-in-the-credentials-file-is-cut-short.md) | A secret in the credentials file is cut at `#` or `;` | fixed |
| [2910](a-closed-log-pipe-kills-a-node.md) | A closed log pipe kills a node | fixed |
| [3001](a-web-page-passed-for-a-bucket.md) | A web page passed for a bucket | fixed |
| [3002](a-gateways-404-took-headers-out-of-the-bucket.md) | A gateway's 404 took headers out of the bucket | fixed |
| [3003](a-long-rpc-id-takes-gigabytes.md) | A long RPC id takes gigabytes | fixed |
| [3004](a-few-celestia-calls-stop-all-reads.md) | A few Celestia calls stop all reads | fixed |
| [3005](long-headers-take-gigabytes-of-a-proxy.md) | Long headers take gigabytes of a proxy | fixed |
| [3006](idle-connections-lock-a-batcher-out-of-its-proxy.md) | Idle connections lock a batcher out of its proxy | fixed |
| [3007](two-slow-readers-stop-all-reads-of-a-proxy.md) | Two slow readers stop all reads of a proxy | fixed |
| [3008](abandoned-reads-starve-a-proxy.md) | Abandoned reads use up a proxy's allowance at its nodes | fixed |
| [3009](secrets-in-urls-reach-a-proxys-log.md) | Secrets in URLs reach a proxy's log | fixed |
| [3010](revoking-published-a-private-key.md) | `barge ticket revoke` published a private key | fixed |
| [3011](a-nodes-text-drives-the-users-terminal.md) | A node's text drives the user's terminal | fixed |
| [3012](the-status-gives-strangers-the-signers-address.md) | The status gives strangers the signer's address | fixed |
| [3013](a-linked-key-is-logged-as-erased-and-stays.md) | A linked key is logged as erased and stays | fixed |
| [3014](home-cannot-ask-a-node-that-has-tls.md) | `--home` cannot ask a node that has TLS | fixed |
| [3016](near-misses-in-flags-are-misread.md) | Near misses in flags are misread | fixed |
| [3017](barge-get-leaves-part-of-a-payload-in-place-of-a-file.md) | `barge get` leaves part of a payload in place of a file | fixed |
| [3018](a-misspelt-subcommand-exits-with-0.md) | A misspelt subcommand exits with 0 | fixed |
| [3019](requests-for-totals-take-gigabytes.md) | Requests for totals take gigabytes | fixed |
| [3101](the-runbooks-restore-deleted-only-copies.md) | The runbook's restore deleted an archive's only copies | fixed |
| [3102](an-old-barge-post-saves-nothing-after-the-upgrade.md) | An old `barge post` saves nothing after the upgrade | fixed |
| [3103](barge-get-misreads-a-blob-that-looks-like-a-manifest.md) | `barge get` misreads a blob that looks like a manifest | fixed |
| [3104](the-operators-commands-can-act-on-another-chain.md) | The operator's commands can act on another chain | fixed |
| [3105](a-token-keeps-the-quota-of-small-blocks.md) | A token keeps the quota of small blocks | fixed |
| [3107](the-runbooks-backup-leaked-the-key.md) | The runbook's backup let every local user read the key | fixed |
| [3108](a-forwarded-post-counted-as-local.md) | Behind a reverse proxy, strangers posted with the rollup's key | fixed |
| [3109](a-replaced-operators-key-still-makes-tickets.md) | A replaced operator's key still makes tickets | fixed |
| [3110](a-rollback-undoes-a-revocation.md) | A rollback undoes a revocation | fixed |
| [3111](a-restore-revived-a-revoked-token.md) | A restore revived a revoked token | fixed |
| [3112](the-commands-send-a-token-in-the-clear.md) | The commands send a token in the clear | fixed |
| [3113](an-older-private-key-was-published.md) | A private key of an earlier release was published as a writer | fixed |
| [3115](an-alert-accuses-the-healthy-validators.md) | An alert accuses the healthy validators | fixed |
| [3116](no-alert-fires-while-a-node-fails-every-post.md) | No alert fires while a node fails every post | fixed |
| [3117](the-quorums-alert-ignores-voting-power.md) | The quorum's alert ignores voting power | fixed |
| [3118](share-used-counts-blobs.md) | "Share used" counts blobs | fixed |
| [3119](the-explorer-hides-that-posts-are-refused.md) | The explorer hides that posts are refused | fixed |
| [3120](the-explorer-gives-pieces-negative-sizes.md) | The explorer gives pieces negative sizes | fixed |
| [3121](namespace-apply-refuses-the-listing-after-end-pause.md) | `namespace apply` refuses the listing after `end-pause` | fixed |
| [3122](the-sample-nginx-refuses-a-large-batch.md) | The sample nginx refuses a large batch | fixed |
| [3123](a-proxy-gives-its-token-to-an-archive-node.md) | A proxy gives the rollup's token to somebody else's archive node | fixed |
| [3124](one-readers-streams-lock-a-batcher-out-of-nginx.md) | One reader's streams lock a batcher out of nginx | fixed |
| [3125](a-checkpoint-makes-the-public-folder-unreadable.md) | A checkpoint makes the public folder unreadable | fixed |
| [3126](a-batch-with-a-repeat-is-out-of-order.md) | A batch with a repeat is out of order | fixed |
| [3127](a-retried-submit-is-refused-again-and-again.md) | With a short retention, a `blob.Submit` that was cut off is refused again and again | fixed |
| [3201](a-light-client-was-refused-at-a-boundary.md) | A light client got 429 at a charter's boundary | fixed |
| [3202](a-follower-said-503-at-a-boundary.md) | A follower said 503 at a charter's boundary | fixed |
| [3204](a-second-order-hid-a-proxys-gap.md) | A second order hid a proxy's gap | fixed |
| [3205](an-archive-deleted-blobs-that-no-catalog-described.md) | An archive without its index and last catalog file deleted sound blobs | partly fixed |
| [3206](a-flipped-bit-in-the-reserve-costs-an-archive-a-block.md) | A flipped bit in the reserve costs an archive a block | fixed |
| [3207](a-wiped-quorum-began-a-second-chain.md) | A wiped quorum began a second chain on the first day | fixed |
| [3208](a-read-from-the-nodes-passed-damage-over.md) | A read from the nodes passed damage in the archive over | fixed |
| [3209](a-stalled-node-hid-a-blob-that-was-dated-ahead.md) | A stalled node hid a blob that was dated ahead | fixed |
| [3210](a-celestia-height-expires-early.md) | Another writer's manifest makes a Celestia height expire early | fixed |
| [3211](a-node-refuses-a-deep-order-and-serves-on.md) | A connected node refuses a deep order, and serves given-up blocks | fixed |
| [3212](a-void-link-stopped-an-empty-node.md) | After two orders, one old link stopped an empty node | fixed |
| [3213](a-void-checkpoint-stopped-the-commands.md) | After two orders a void charter in the checkpoint stopped the commands | fixed |
| [3214](a-removed-validator-erases-its-only-key.md) | A removed validator erases its only key | partly fixed |
| [3216](a-committed-nitro-batch-is-refused-as-overloaded.md) | A committed Nitro batch is refused as overloaded | fixed |
| [3217](one-url-given-twice-is-a-majority.md) | One URL that is given twice is a majority | fixed |
| [3219](a-leaver-that-has-rotated-cannot-be-added-again.md) | A leaver that has rotated cannot be added again | fixed |
| [3220](a-near-proxy-never-filled-its-gap-on-a-fast-chain.md) | A near proxy never filled its gap on a fast chain | fixed |
| [3221](the-limit-on-reads-costs-a-proxy-its-blobs.md) | A node's limit on reads costs a busy proxy its blobs | fixed |
| [3301](nitros-url-may-not-end-with-a-slash.md) | Nitro's URL may not end with a slash | fixed |
| [3302](a-nodes-url-with-a-query-counts-as-a-silent-node.md) | A node's URL with a query counts as a silent node | fixed |
| [4000](a-void-charter-erased-the-voting-key.md) | Under a void charter, the only voting key was erased | fixed |
| [4001](a-node-behind-a-charter-did-not-believe-the-kept-block.md) | After an order, a node that was behind a charter waited for a later block | fixed |
| [4002](a-late-shard-restarted-a-pull.md) | A late shard made a pull begin again | fixed |
| [4003](a-slow-proposer-asked-everybody.md) | A slow proposer asked everybody for the same posts | fixed |
| [4004](a-proposer-of-two-heights-fetched-without-end.md) | A proposer of two heights fetched without end | fixed |
| [4005](a-tight-link-drowned-in-its-own-requests.md) | A validator on a tight link falls behind by its own requests | partly fixed |
| [4010](evidence-under-a-void-charter-crashed-the-node.md) | Evidence of a fork under a void charter crashed the node | fixed |
| [4020](waiting-posts-kept-an-archive-behind.md) | Posts that waited for the archive kept it behind | fixed |
| [4021](a-test-judged-a-jump-by-too-early-a-tip.md) | A test judged a jump by too early a tip | fixed |
| [4022](a-test-damaged-a-block-before-all-had-committed-it.md) | A test damaged a block before all validators had committed it | fixed |
| [4100](a-writer-got-403-when-the-limits-shrank.md) | A writer got 403 when the limits shrank | fixed |
| [4200](a-proxy-skipped-what-its-archive-node-had.md) | A proxy skipped blocks that its archive node had | fixed |
| [4201](a-proxy-loses-the-last-frames-that-it-confirmed.md) | A proxy loses the last frames that it confirmed | fixed |
| [4202](listing-a-full-block-stops-a-nodes-reads.md) | Listing a very full block stops a node's other reads | fixed |
| [4203](a-newer-checkpoint-hides-archived-nitro-batches.md) | A newer checkpoint hides archived Nitro batches while the nodes are down | fixed |
| [4204](a-signed-payload-fails-after-blocks-shrank.md) | A fresh client cannot post a signed payload after blocks have shrunk | fixed |
| [4205](a-payload-chokes-itself-on-a-narrow-uplink.md) | With large blocks, a payload chokes itself on a narrow uplink | fixed |
| [4206](a-proxy-gives-a-late-upload-a-final-400.md) | A proxy gives a late upload a final 400 | fixed |
| [4207](joining-a-cut-header-file-mended-nothing.md) | Joining a header file to one that was cut short mended nothing | fixed |
| [4208](a-proxy-drops-a-half-closed-request.md) | A proxy fails requests whose client has closed its sending half | fixed |
| [4300](a-migration-went-on-with-a-stale-copy.md) | An interrupted migration went on with a stale copy of the index | fixed |
| [4301](the-migration-destroyed-a-mounted-index.md) | The migration destroyed an index that was a volume of its own | fixed |
| [4302](a-quorums-nodes-forge-a-charter-through-their-signers.md) | A quorum's nodes forge a charter through their signers | fixed |
| [4303](a-seeded-node-lacks-the-open-proposals.md) | A seeded node lacks the open proposals | fixed |
| [4304](a-backup-without-the-retired-key-restored-nothing.md) | A backup without the retired key restored nothing | fixed |
| [4305](the-printed-revocation-misses-a-leaver-that-rotated.md) | The printed revocation misses a leaver that has rotated | fixed |
| [4306](a-signers-first-rotation-installs-a-key-from-the-node.md) | A signer's first rotation installs a key from the node | fixed |
| [4307](an-archive-loses-a-twin-that-has-rotated-and-left.md) | An archive loses a twin that has rotated and left | fixed |
| [4308](the-erasure-took-the-network-key-out-of-its-folder.md) | The erasure took the network key out of `keys/` | fixed |
| [4309](verify-sent-a-backup-to-the-old-release.md) | `barge verify` sent a backup of format 4 back to the old release | fixed |
| [4310](resume-denies-the-wait-at-a-validator-without-its-signer.md) | `barge resume` denies the wait at a validator without its signer | fixed |
| [4400](a-restarted-proxy-stored-no-nitro-batch.md) | With one of its two nodes down, a restarted proxy stored no Nitro batch | fixed |
| [4402](signing-the-order-in-force-was-a-second-rollback.md) | Signing the unsigned order in force was a second rollback | fixed |
| [4403](a-void-operator-judged-a-proxys-order.md) | A void change of the operator's key ended a proxy that started before its nodes | fixed |
| [4404](an-archive-could-not-follow-the-order-in-force.md) | An archive could not be rewound by the order in force | fixed |
| [4500](one-recovery-discarded-the-mark.md) | One `barge recover` discarded the mark, and the chain forked | fixed |
| [4501](a-start-voided-the-latest-mark-unread.md) | A start voided the machine's latest mark without reading it | fixed |
| [4502](a-newcomer-without-its-signer-claimed-lost-blocks.md) | A newcomer whose signer was down claimed that blocks were lost | fixed |
| [4503](an-upgrade-voided-a-signers-mark.md) | An upgrade voided the mark of a signer on its node's machine | fixed |
| [4504](a-former-member-was-enrolled-in-an-old-era.md) | A former member's record was enrolled in the era before an order | fixed |
| [4601](an-unreadable-blob-was-never-replaced.md) | An unreadable blob was never replaced | fixed |
| [4602](an-archive-stopped-if-its-top-folder-was-not-writable.md) | An archive stopped if its top folder was not writable | fixed |
| [4610](two-attempts-at-a-put-shared-one-reader.md) | Two attempts at a put to a bucket shared one reader | fixed |
| [4700](a-restore-onto-a-volume-restored-nothing.md) | A restore onto a volume restored nothing | fixed |
| [4702](a-repeated-restore-kept-its-own-torn-files.md) | A repeated restore kept its own torn files | fixed |
| [4703](a-ticket-could-not-be-revoked.md) | A ticket for a hand-made key could not be revoked | fixed |
| [4704](prune-deleted-the-charters-that-it-recalled.md) | Pruning deleted the charters that it had just recalled | fixed |
| [4705](a-genesis-published-an-older-private-key.md) | A genesis published an older private key | fixed |
| [4706](keys-without-charters-restored-nothing.md) | Keys without their charters restored nothing | fixed |
| [4707](a-called-off-migration-never-resumed.md) | A migration that was called off never resumed | fixed |
| [4800](a-slow-gateway-held-a-burst-within-its-share.md) | One slow gateway held back a burst within its share | fixed |
| [4900](an-unused-order-made-signing-a-rollback.md) | After an unused order, signing the one in force was a second rollback | fixed |
| [4901](a-run-without-the-key-lifted-the-age-limit.md) | A run without the key let drafts of any age be signed | fixed |
| [4902](an-archive-that-lost-the-declaration-gave-pointers.md) | A proxy whose archive had lost the declaration gave pointers | fixed |
| [4903](a-restore-failed-at-a-linked-folder.md) | A restore failed at a linked folder | fixed |
| [4904](the-runbook-took-an-index-for-a-surviving-store.md) | The runbook took an index for a surviving store | fixed |
| [4905](a-backup-passed-off-half-a-restore.md) | A backup passed off half a restore | fixed |
| [4950](a-node-with-a-signer-started-under-its-spare-key.md) | A node with a signer started under its spare key | fixed |
| [5002](restoring-every-machine-leaves-no-trace.md) | Restoring every machine leaves no trace | partly fixed |
| [5003](one-restored-machine-beside-a-liar-forks-the-chain.md) | One restored machine beside a liar forks the chain | partly fixed |
| [5004](the-operator-can-leave-out-the-only-holder.md) | The operator can leave out the only holder of a block | partly fixed |
| [5005](an-old-home-with-its-old-mark-signs-again.md) | An old home with its old mark signs again | partly fixed |
| [5006](a-keeper-that-loses-its-index-and-a-catalog-entry-loses-that-block.md) | A keeper that loses its index and a catalog entry loses that block | fixed |
| [5010](a-long-gap-of-headers-was-never-mended.md) | A proxy never mended a long gap of expired headers | fixed |
| [5011](clocks-that-stay-ahead-end-a-blob-before-its-receipts-date.md) | Clocks that stay ahead end a blob before its receipt's date | open |
| [5015](a-payloads-place-can-be-a-block-that-was-given-up.md) | A payload's place can be a block that was given up | fixed |
| [5012](a-rebooted-or-new-node-serves-expired-blobs.md) | A rebooted or new node serves expired blobs | partly fixed |
| [5016](the-verifier-accepts-given-up-blocks-until-it-gets-the-order.md) | The verifier accepts given-up blocks until it gets the order | partly fixed |
| [5017](a-repeat-gets-a-receipt-that-has-expired.md) | A repeat got a receipt that had expired | fixed |
| [5018](a-jump-of-the-clocks-ends-the-retry-window.md) | A jump of the clocks ends the retry window | open |
| [5019](a-liar-passes-off-a-recent-receipt-as-the-newest.md) | A liar passes off a recent receipt as the newest | fixed |
| [5023](a-rebooted-quorum-waits-for-the-operator.md) | A rebooted quorum waits for the operator | open |
| [5024](a-payload-that-outlasts-the-retry-window.md) | A payload that outlasts the retry window was tried in vain | fixed |
| [5025](many-blobs-that-no-catalog-describes-keep-a-node-down.md) | Many blobs that no catalog describes keep a node down | fixed |
| [5029](after-an-order-the-client-reads-nothing-until-a-new-block-exists.md) | After an order the client reads nothing until a new block exists | fixed |
| [5030](after-an-unsigned-order-an-overlooked-node-stops-followers.md) | After an unsigned order, an overlooked node stops followers that lack it | open |
| [5031](damaged-evidence-of-a-settled-fork-keeps-a-node-down.md) | Damaged evidence of a settled fork keeps a node down | fixed |
| [5035](one-node-holds-a-refusal-up-until-the-timeout.md) | One node holds a refusal up until the timeout | fixed |
| [5036](a-contact-that-is-down-keeps-a-keepers-search-open.md) | A contact that is down keeps a keeper's search open | open |
| [5037](retired-keys-mislead-a-client-that-has-only-the-genesis.md) | Retired keys mislead a client that has only the genesis | partly fixed |
| [5038](the-operators-key-alone-voids-any-block-in-the-verifier.md) | The operator's key alone voids any block in the verifier | fixed |
| [5050](a-cut-off-node-with-a-peers-order-withholds-sound-blocks.md) | A cut-off node with a peer's order withholds sound blocks | open |
| [5078](commands-that-read-wrote-a-lock-file.md) | Commands that read wrote a lock file, and `last-block` needed the index | fixed |
| [6000](newcomers-took-over-without-the-old-attestations.md) | Newcomers took over before they had the old attestations | fixed |
| [6050](one-clock-ahead-within-a-wide-bound-stalls-the-chain.md) | One clock that was ahead, within a wide bound, stalled the chain | fixed |
| [6051](a-charter-counted-on-a-validator-that-cannot-vote.md) | A charter counted on a validator that cannot vote, and halted the chain | fixed |
| [6052](a-validator-that-cannot-vote-counted-as-room.md) | A validator that cannot vote counted as room, and a full disk halted the chain | fixed |
| [6100](a-scope-called-earlier-attested-batches-invalid.md) | A scope called earlier attested batches invalid | fixed |
| [6101](a-proxy-that-started-before-its-disk-never-archived.md) | A proxy that started before its disk was mounted never archived again | fixed |
| [6102](one-stale-node-denied-a-handover.md) | One stale node denied a hand-over | fixed |
| [6103](a-good-batch-was-invalid-while-the-node-restarted.md) | The client called a good batch invalid while its node restarted | fixed |
| [6104](a-saved-post-got-403-after-its-writer-changed.md) | A repeat of a saved post got 403 once its writer was replaced | fixed |
| [6105](nitro-was-told-a-size-that-was-then-refused.md) | Nitro was told a size that was then refused | fixed |
| [6106](a-mistyped-commitment-is-called-expired.md) | A mistyped commitment is called expired | partly fixed |
| [6107](the-verifier-holds-at-most-235-validators.md) | The verifier holds at most 235 validators | open |
| [6108](a-new-proxy-issued-a-pointer-in-a-declared-namespace.md) | A new proxy issued a pointer in a declared namespace | fixed |
| [6200](recoveries-released-the-locks-on-a-committed-block.md) | Recoveries released the locks on a committed block | fixed |
| [6201](an-unproved-validator-kept-no-mark.md) | An unproved validator kept no mark | fixed |
| [6202](a-node-left-forgeries-in-its-signers-record.md) | A node left forgeries in its signer's record | fixed |
| [6203](resume-gave-up-blocks-that-a-mark-showed.md) | `barge resume` gave up blocks that a mark showed | fixed |
| [6204](a-node-with-given-up-headers-is-banned.md) | A node with given-up headers is banned | fixed |
| [6250](a-damaged-reserve-was-deleted-before-it-could-be-judged.md) | A damaged file of the reserve was deleted before it could be judged | fixed |
| [6251](keygen-overwrote-a-rotated-homes-contact.md) | `barge keygen` overwrote a rotated home's contact | fixed |
| [6252](a-rebuild-deleted-an-index-that-had-more.md) | A rebuild deleted an index that had more than the catalog | fixed |
| [6253](a-node-forgot-the-files-of-its-earlier-state-folder.md) | A node forgot the files of its earlier state folder | fixed |
| [6254](an-order-never-reached-a-validator-whose-key-it-voided.md) | An order never reached a validator whose key it had voided | fixed |
| [6300](the-verifier-accepted-a-forks-losing-branch.md) | The verifier accepted a fork's losing branch | fixed |
| [6301](one-pruned-draft-made-an-order-call-blocks-expired.md) | One pruned draft made an order call blocks expired | fixed |
| [6302](a-new-signer-lacked-the-order-in-the-state-folder.md) | A new signer lacked the order in the state folder | fixed |
| [6303](checkpoints-forgot-orders-and-only-the-last-judged.md) | Checkpoints forgot orders, and only the last order judged blocks | fixed |
| [6310](a-batch-that-one-scope-skipped-is-served-under-the-next.md) | A batch that one scope skipped is served under the next | fixed |
| [6350](an-unreadable-file-of-headers-was-never-replaced.md) | An unreadable file of headers was never replaced | fixed |
| [6351](a-throttling-bucket-gave-false-gaps.md) | A bucket that throttled gave false gaps | fixed |
| [6420](a-straggler-was-banned-for-a-message-of-its-last-charter.md) | A node that was behind was banned for a message of its last charter | fixed |
| [6421](a-coming-proposer-fetches-what-is-being-spread.md) | A coming proposer fetches blobs that are just being spread | fixed |
| [6422](an-emptied-validator-banned-a-peer-for-its-new-key.md) | A validator with an empty disk banned a peer for voting with its new key | fixed |
| [6450](a-node-that-skipped-a-proposals-block-denied-it.md) | A node that had skipped a proposal's block denied it | fixed |
| [6500](a-bad-sector-in-one-copy-of-the-signing-record.md) | A bad sector in one copy of the signing record kept a validator down | fixed |
| [6600](a-payload-crawled-on-a-chain-of-slow-blocks.md) | A payload crawled on a chain of slow blocks | fixed |
| [6601](newcomers-that-were-cut-off-gave-attestations-up.md) | Newcomers that were cut off gave attestations up | fixed |
| [6602](a-batch-that-was-too-large-was-called-expired.md) | A batch that was too large was called expired | fixed |
| [6603](a-new-token-failed-at-an-older-node.md) | A new token failed at a node that was not upgraded | fixed |
| [6604](an-output-lost-its-owner-and-its-link.md) | An output file lost its owner and its link | fixed |
| [6605](the-runbook-could-not-restore-a-large-store.md) | The runbook could not restore a large store | fixed |
| [6606](a-former-writers-batch-timed-out.md) | A former writer's saved batch timed out | fixed |
| [6630](posts-starve-the-archive-at-a-distant-bucket.md) | Posts starve the archive at a distant bucket | fixed |
| [6631](a-slow-bucket-gives-no-expired-frame.md) | A slow bucket gives no expired frame | fixed |
| [6632](a-distant-bucket-hides-given-up-frames.md) | A distant bucket hides the frames of given-up blocks | fixed |
| [6633](old-nodes-and-a-frozen-one-cost-the-archive-its-blobs.md) | Old nodes and a frozen one cost the archive its blobs | fixed |
| [6634](frames-saved-in-a-stall-vanish-when-it-ends.md) | Frames that were saved in a stall vanish when it ends | fixed |
| [6660](an-old-order-ended-a-verifier.md) | An old order ended a verifier | fixed |
| [6661](a-verifier-revived-blocks-that-were-given-up-before-it.md) | A verifier revived blocks that were given up before it | fixed |
| [6662](a-checkpoints-order-barred-a-charter-that-came-back.md) | A checkpoint's order barred a charter that came back | fixed |
| [6663](no-trace-could-be-printed-after-an-unsigned-order.md) | No trace could be printed after an unsigned order | fixed |
| [6664](a-new-proxy-told-nitro-a-size-that-it-then-refused.md) | A new proxy told Nitro a size that it then refused | fixed |
| [6700](an-older-node-never-votes-with-a-signer-that-lost-its-record.md) | An older node never votes with a signer that lost its record | fixed |
| [6701](recover-hid-the-signers-refusal.md) | `barge recover` hid the signer's refusal | fixed |
| [6702](recover-reported-a-refused-recovery-as-done.md) | `barge recover` reported a refused recovery as done | fixed |
| [6730](an-order-misses-a-late-validator-after-all-have-rotated.md) | An order misses a late validator after all have rotated | fixed |
| [6731](a-follower-dials-its-contacts-void-key.md) | A follower dials its contact's void key | fixed |
| [6732](a-follower-keeps-to-a-void-successor.md) | A follower keeps to its contact's void successor | fixed |
| [6733](a-retired-key-could-not-be-revoked.md) | A sitting validator's retired key could not be revoked | fixed |
| [6760](readers-of-a-full-block-evicted-each-other.md) | Readers of a full block evicted each other | fixed |
| [6761](chunked-puts-waited-for-each-other.md) | Chunked puts waited for each other | fixed |
| [6762](readers-starve-each-other-at-a-slow-bucket.md) | Readers starve each other at a slow bucket | fixed |
| [6763](stalled-batches-pass-through-nginx.md) | Stalled batches pass through nginx | fixed |
| [6790](a-rebuild-deleted-a-segment-that-it-could-not-read.md) | A rebuild deleted a segment that it could not read | fixed |
| [6791](a-damaged-length-hides-later-blobs-from-a-rebuild.md) | A damaged length hides later blobs from a rebuild | fixed |
| [6792](an-output-failed-in-a-linked-folder.md) | An output failed behind a link in a linked folder | fixed |
| [6820](one-removed-validator-bars-a-returned-operator.md) | One removed validator bars a returned operator | fixed |
| [6821](a-stale-node-taught-a-void-charter-after-an-unsigned-order.md) | A stale node taught a void charter after an unsigned order | fixed |
| [6822](one-lost-request-failed-the-reads-of-a-segment.md) | One lost request failed the reads of a segment | fixed |
| [6823](a-slow-bucket-hid-the-frames-of-a-stall.md) | A slow bucket hid the frames of a stall | fixed |
| [6850](a-distant-validator-counted-as-no-room.md) | One nearly full disk and a distant validator made the chain refuse posts | fixed |
| [6851](a-busy-chain-refuses-a-sound-charter.md) | A busy chain refuses a charter that needs a distant validator | fixed |
| [6900](two-writers-of-a-charter-stopped-a-node.md) | Two writers of one charter stopped a node | fixed |
| [6901](a-follower-with-another-genesis-waited.md) | A follower with another network's genesis waited for ever | fixed |
| [7030](a-proxy-looked-for-a-note-in-the-rollups-archive.md) | A proxy looked for a note in the rollup's archive | fixed |
| [7032](a-restored-payload-with-a-late-manifest-got-503.md) | A restored payload with a late manifest got 503 | fixed |
| [7001](a-returning-validator-erased-its-ready-key.md) | A validator that was being added again erased the key that it had called ready | fixed |
| [7003](an-era-began-while-a-void-charter-could-go-on.md) | An era began while a void charter could go on | fixed |
| [7000](a-lock-whose-blobs-all-have-lost-waits-for-the-operator.md) | A lock whose blobs all have lost waits for the operator | open |
| [7325](a-status-asks-for-a-recovery-that-cannot-end.md) | A status asks for a recovery that cannot end | fixed |
| [7326](a-killed-signer-init-left-the-keys-on-the-node.md) | A killed signer init left the keys on the node, or needed another folder | fixed |
| [7327](an-abandoned-copy-became-a-second-signer.md) | An abandoned copy became a second signer | fixed |
| [7328](a-killed-rotation-left-a-key-without-a-name.md) | A killed rotation left a network key that passed for the spare | fixed |
| [7068](an-interrupted-signer-init-could-not-be-repeated.md) | An interrupted signer init could not be repeated | fixed |
| [7066](a-rotation-took-a-key-that-the-node-never-got.md) | A rotation took a network key that the node never got | fixed |
| [7320](a-validator-that-an-order-missed-can-revive-the-given-up-branch.md) | Validators that an order missed can revive the given-up branch | fixed |
| [7063](verify-passed-destroyed-charters.md) | Verify passed destroyed charters, and no node mended a hand-over | fixed |
| [7064](a-shorter-retention-erased-a-key-early.md) | After the retention had fallen, a key was erased while an order could need it | fixed |
| [7065](a-new-index-destroyed-a-volume-that-came-back.md) | A new index destroyed the blobs of a volume that came back | fixed |
| [7033](a-repeat-hid-a-height-that-the-proxy-had-confirmed.md) | A repeat hid a height that the proxy had confirmed | fixed |
| [7034](a-restored-payload-came-too-late-from-a-bucket.md) | A restored payload came too late from a bucket | fixed |
| [7035](a-restored-payload-got-503-in-a-busy-namespace.md) | A restored payload got 503 in a busy namespace | fixed |
| [7060](a-backup-lacked-the-attestations.md) | The runbook's backup lacked the attestations | fixed |
| [7061](a-twins-attestations-were-not-waited-for.md) | A keeper's disk counted as complete without its twin's attestations | fixed |
| [7062](a-backup-held-only-the-link-to-a-key.md) | The runbook's backup held only the link to a key | fixed |
| [7140](a-buckets-passing-errors-counted-as-damage.md) | A bucket's passing errors counted as damage | fixed |
| [7220](a-rotation-ended-a-nodes-right-to-write.md) | A rotation ended a node's right to write | fixed |
| [7221](liars-escape-bans-around-a-change-of-charter.md) | Liars escape bans around a change of charter | open |
| [7222](a-lagging-validators-lying-child-starves-its-followers.md) | A lagging validator's lying child starves its followers | fixed |
| [7223](a-record-that-came-byte-by-byte-was-free.md) | A record of TLS that came byte by byte was free | fixed |
| [7260](a-node-can-lack-the-pieces-of-a-celestia-height.md) | A node can lack the pieces of a Celestia height | partly fixed |
| [7300](a-container-restarted-a-twin.md) | The container's command restarted a node whose key ran elsewhere | fixed |
| [7301](the-manual-left-out-two-alerts-that-page.md) | The manual left out two alerts that page | fixed |
| [7100](a-proxy-served-given-up-batches-though-its-nodes-had-the-order.md) | A proxy served given-up batches though its nodes had the order | fixed |
| [7180](a-bad-sector-of-attestations-stayed-unseen.md) | A bad sector among the attestations stayed, and verify passed it | fixed |
| [7181](a-failed-write-of-the-checkpoint-was-final.md) | A failed write of the checkpoint was not tried again | fixed |
| [7182](a-store-with-only-its-blobs-did-not-start.md) | A store that had only its blobs left did not start | fixed |
| [7183](empty-blocks-fill-the-disks-in-a-pause.md) | Empty blocks fill the disks in a long pause of expiry | partly fixed |
| [7184](a-full-disk-without-a-tally-cannot-be-pruned.md) | A full disk that copies on write cannot be pruned without a tally | open |
| [7185](a-skipped-repeat-counts-as-held-after-a-rebuild.md) | A skipped block that repeats a held one can count as damaged after a rebuild | fixed |
| [7143](equal-readers-that-came-at-once-evicted-each-other.md) | Equal readers that came at once evicted each other | fixed |
| [7144](the-alert-of-the-quorum-fired-during-an-upgrade.md) | The alert of the quorum fired during an upgrade | fixed |
| [7145](a-node-that-was-behind-closed-an-eventsource-for-good.md) | A node that was behind closed an EventSource for good | fixed |
| [7146](a-body-had-no-deadline-after-the-clock-stepped-back.md) | A body had no deadline after the clock stepped back | fixed |
| [7150](a-repeat-gets-no-receipt-in-an-outage.md) | A repeat gets no receipt in an outage | open |
| [7151](a-cut-off-node-with-its-clock-ahead-withholds-its-blobs.md) | A cut-off node with its clock ahead withholds its blobs | open |
| [7152](a-writer-in-a-backlog-is-sent-away-early.md) | A writer in a backlog is sent away early | open |
| [7153](a-replay-that-comes-first-makes-a-writer-a-stranger.md) | A replay that comes first makes a writer a stranger | open |
| [7261](the-verifier-kept-a-void-first-charter.md) | The verifier kept a void first charter | fixed |
| [7101](a-token-in-a-url-went-in-the-clear.md) | A token in a URL went in the clear | fixed |
| [7102](a-block-of-version-0-needs-every-header-above-it.md) | After an order, a block of version 0 needs every header above it | open |
| [7103](failover-is-slow-during-slow-uploads.md) | Failover is slow during slow uploads | open |
| [7104](failing-rounds-delay-the-503.md) | Failing rounds delay the 503 | open |
| [7031](a-restarted-proxy-served-a-given-up-batch.md) | A restarted or paused proxy served a given-up batch | fixed |
| [7002](after-an-order-a-proxy-called-a-confirmed-height-empty.md) | After an order a proxy called a confirmed height empty | fixed |
| [7004](given-up-blocks-counted-as-damage.md) | Given-up blocks counted as damage | fixed |
| [7037](a-proxy-never-called-a-frame-too-large-for-the-chain.md) | A proxy never called a frame too large for the chain | fixed |
| [7147](a-validator-with-a-wrong-clock-said-that-it-votes.md) | A validator with a wrong clock said that it votes | fixed |
| [7148](a-deep-rollback-held-a-proxys-posts-up.md) | A deep rollback held a proxy's posts up | fixed |
| [7149](a-damaged-charter-in-an-archive-was-mended-only-by-a-restart.md) | A damaged charter in an archive was mended only by a restart | fixed |
| [7262](a-short-pointer-could-not-be-restored.md) | A short pointer could not be restored | fixed |
| [7264](get-would-print-a-newer-manifest.md) | `barge get` would print a newer manifest as the data | fixed |
| [7265](one-node-of-several-chose-the-chain.md) | Without a genesis, one node of several chose the chain | fixed |
| [7038](a-client-that-missed-two-orders-never-learned-the-new-operator.md) | A client that missed two orders never learned the new operator | fixed |
| [7036](an-old-block-timed-out-at-every-try-after-a-rotation.md) | After a rotation, a read of an old block timed out at every try | fixed |
| [7067](a-leaver-took-its-signing-record-to-a-new-name.md) | A removed validator took its signing record to a new name | fixed |
| [7422](a-client-obeyed-an-order-that-the-chain-refused.md) | A client obeyed an order that the chain refused | fixed |
| [7110](a-proxy-served-given-up-batches-after-an-unsigned-order.md) | A proxy served given-up batches after an unsigned order | fixed |
| [7421](objects-that-hung-held-up-every-reader-of-a-proxy.md) | Objects that hung held up every reader of a proxy | fixed |
| [7420](a-receipt-was-slow-with-one-of-two-nodes-dead.md) | A receipt was slow with one of two nodes dead | fixed |
| [7111](a-liar-passes-off-a-recent-receipt-while-half-of-the-nodes-are-silent.md) | A liar passes off a recent receipt while half of the nodes are silent | fixed |
| [7263](celestias-get-served-another-writers-blob.md) | Celestia's `blob.Get` served another writer's blob | fixed |
| [7340](a-node-that-had-jumped-lacked-a-registry-after-a-rollback.md) | A node that had jumped lacked its tip's registry after a rollback | fixed |
| [7400](an-empty-last-block-hid-another-volumes-index.md) | An empty last block hid that the index was not that of the volume | fixed |
| [7401](a-new-index-of-the-same-blobs-passed-for-the-volumes.md) | A new index of the same blobs passed for that of the volume | fixed |
| [7402](a-killed-start-locked-a-store-of-only-blobs.md) | A killed start locked a store that had only its blobs | fixed |
| [7440](an-older-backup-could-not-be-restored.md) | A backup without proofs could not be restored | fixed |
| [7441](a-repeated-rotation-waited-for-another-key.md) | A repeated rotation waited for another key | fixed |
| [7442](an-order-misses-a-node-that-has-revoked-the-returned-keys.md) | An order misses a node that holds the returned keys as revoked | fixed |
| [7460](a-later-blob-changed-celestias-get.md) | A later blob changed Celestia's `blob.Get` | fixed |
| [7461](an-older-proxy-read-only-the-first-scope.md) | An older proxy read only the first scope | fixed |
| [7462](a-harmless-order-opened-the-verifier-to-a-deep-one.md) | A harmless order opened the verifier to a deep one | fixed |
| [7463](a-certificate-was-issued-that-an-earlier-scope-skips.md) | A certificate was issued that an earlier scope skips | fixed |
| [7464](the-verifier-waits-for-an-order-that-nobody-kept.md) | The verifier waits for an order that nobody kept | fixed |
| [7465](another-writer-chose-a-payloads-format.md) | Another writer chose a payload's format | fixed |
| [7466](the-oldest-pointers-needed-another-step.md) | The guide did not restore a payload's pointer of `6dca25a` | fixed |
| [7480](an-era-begins-beside-a-charter-that-its-quorum-missed.md) | An era begins beside a charter that its quorum has missed | fixed |
| [7500](a-refused-second-order-stops-a-new-client.md) | A refused second order stops a new client | fixed |
| [7501](a-made-up-order-stops-reads-in-an-outage.md) | A made-up order stops reads in an outage | partly fixed |
| [7700](a-failed-fetch-of-charters-left-a-replaced-order-in-force.md) | A failed fetch of charters left a replaced order in force | fixed |
| [7503](a-made-up-order-slowed-new-clients.md) | A made-up order slowed new clients | fixed |
| [7620](nitro-stores-waited-for-a-dead-archive-node.md) | Nitro stores waited for a dead archive node | partly fixed |
| [7622](a-restored-archive-withheld-its-heights-after-a-charter.md) | A restored archive withheld its heights after a charter | partly fixed |
| [7623](reads-by-hash-waited-for-most-nodes-in-a-stall.md) | Reads by hash waited for most nodes in a stall | fixed |
| [7801](a-receipt-timed-out-without-a-stream.md) | A receipt timed out without a stream | fixed |
| [7802](get-printed-a-payload-at-height-0.md) | Get printed a payload at height 0 | fixed |
| [7800](a-void-charter-stops-a-client-after-an-unsigned-order.md) | A void charter stops a client after an unsigned order | fixed |
| [7502](the-nearest-node-chose-the-chain.md) | Without a genesis, the nearest node chose the chain | fixed |
| [7504](readers-starve-after-a-slow-bucket-has-hung.md) | Readers starve after a slow bucket has hung | fixed |
| [7520](a-poster-without-the-scope-posts-below-its-first-height.md) | A poster without the scope posts below its first height | fixed |
| [7521](an-early-batch-stays-refused.md) | A batch that came too early stays refused | fixed |
| [7522](a-dispute-goes-by-the-newest-scope.md) | A dispute goes by the newest scope | fixed |
| [7523](a-shown-era-opens-a-charters-last-blocks.md) | A shown era opens an expired charter's last blocks to the operator | fixed |
| [7524](an-era-shown-before-a-hand-over-opened-the-verifier.md) | An era that was shown before a hand-over opened the verifier to a deep order | fixed |
| [7621](a-celestia-height-outlasts-its-pieces-after-a-raise.md) | A Celestia height outlasts its pieces after a raise of the retention | partly fixed |
| [7624](a-proxy-withheld-the-empty-heights-before-its-first.md) | A proxy withheld the empty heights before its first | fixed |
| [7625](a-batch-landed-in-a-block-without-an-attestation.md) | A batch landed in a block without an attestation | fixed |
| [7680](a-rollback-hides-a-contract-from-the-posters-host.md) | A rollback hides a contract from the poster's host | fixed |
| [7681](a-batch-from-before-a-move-cannot-be-stored-again.md) | A batch from before a move cannot be stored again | fixed |
| [7682](a-url-can-lack-a-scope-of-1-0-0.md) | A URL can lack a scope of 1.0.0 | fixed |
| [7683](a-poster-waits-for-a-replaced-contracts-height.md) | A poster waits for a replaced contract's first height | open |
| [7684](an-old-fork-could-not-be-traced.md) | An old fork could not be traced past an expired charter | fixed |
| [7685](a-queued-certificate-met-the-next-contract.md) | A queued certificate met the next contract | fixed |
| [7721](damaged-notes-of-readiness-stopped-erasure.md) | Damaged notes of readiness stopped the erasure of keys | fixed |
| [7722](a-kill-left-an-empty-key.md) | A kill left an empty key | fixed |
| [7760](an-old-heartbeat-suspended-a-503.md) | An old heartbeat suspended a follower's 503 | fixed |
| [7720](a-repeat-kept-every-keepers-search-open.md) | A repeated blob kept every keeper's search open | fixed |
| [7660](the-operator-of-an-order-could-not-resume.md) | The operator who had signed an order could not resume under it | fixed |
| [7661](a-newcomer-kept-its-void-key.md) | A newcomer kept a key that an order had voided | fixed |
| [7643](another-branchs-attestations-counted-as-copied.md) | Another branch's attestations counted as copied | fixed |
| [7761](an-archive-kept-false-attestations.md) | An archive kept a liar's attestations until it was too late | fixed |
| [7640](a-leaver-returned-with-a-retired-voting-key.md) | A leaver returned with a voting key that it had retired | fixed |
| [7645](a-leavers-signer-made-a-key-of-its-own.md) | A leaver's signer made a network key of its own | fixed |
| [7641](a-signers-validator-had-no-contact-file.md) | A validator that rotated at its signer had no contact file | fixed |
| [7644](verify-passed-torn-attestations-and-old-registries.md) | Verify passed torn attestations and old registries | fixed |
| [7648](a-new-archive-copied-the-window-last.md) | A new archive copied the window's attestations last | fixed |
| [7600](a-power-cut-brought-back-a-corrected-order.md) | A power cut brought back an order that had been corrected | fixed |
| [7740](an-adoption-damages-an-empty-block-that-was-never-held.md) | An adoption damages an empty block that was never held | fixed |
| [7646](a-new-follower-missed-a-replaced-operators-revocation.md) | A new follower missed a replaced operator's revocation | fixed |
| [7762](a-late-loss-notice-costs-a-round.md) | A late loss notice costs a height one round too many | open |
| [7780](an-order-did-not-wait-for-an-unsigned-orders-era.md) | An order did not wait for the era of an unsigned order | fixed |
| [7781](validators-that-missed-an-order-did-not-wait-for-its-era.md) | Validators that had missed an order did not wait for its era | fixed |
| [7782](an-order-misses-a-node-that-has-revoked-the-returned-validators.md) | An order misses a node that holds the returned validators as revoked | fixed |
| [7783](resume-looked-names-up-in-a-void-charter.md) | `barge resume` looked names up in a void charter | fixed |
| [7820](a-signer-made-a-spare-key-while-its-leaver-could-return.md) | A signer made a spare key while its leaver could still return | fixed |
| [7822](an-archive-called-its-first-empty-blocks-expired.md) | An archive called its first empty blocks expired | fixed |
| [7823](an-adoption-missed-a-name-that-it-found-later.md) | An adoption missed a name that it found later | fixed |
| [7824](verify-failed-for-good-after-a-full-disk.md) | Verify failed for good after a full disk | fixed |
| [7880](an-order-missed-forked-nodes-under-a-later-charter.md) | An order missed forked nodes under a later charter | fixed |
| [8001](a-private-key-was-published-as-a-public-one.md) | A private key was published as a public one | fixed |
| [8000](a-current-nginx-lent-strangers-the-key.md) | A current nginx lent strangers the key | fixed |
| [8300](a-backlog-of-small-posts-halted-the-chain.md) | A backlog of small posts halted the chain | fixed |
| [7763](a-long-rollback-brings-expired-blobs-back.md) | A rollback of more than a window brings expired blobs back | fixed |
| [8450](peers-showed-an-ended-session-as-current.md) | `barge peers` showed an ended session's height as current | fixed |
| [8451](watch-ignored-sigterm.md) | `barge watch` ignored SIGTERM while its output was blocked | fixed |
| [8452](a-failed-backup-exited-with-0.md) | The runbook's backup exited with 0 when it had copied nothing | fixed |
| [8453](the-upgrade-loop-never-ended.md) | The runbook's upgrade loop never ended | fixed |
| [8250](a-distant-bucket-let-blobs-expire.md) | A distant bucket let blobs expire, unarchived or unmended | fixed |
| [8251](a-proxy-read-a-celestia-height-frame-by-frame.md) | A proxy read a Celestia height one frame at a time | fixed |
| [8252](a-proxy-ignored-renewed-keys.md) | A proxy ignored the renewed keys of its bucket | fixed |
| [8454](no-contact-has-them-was-an-hour-old.md) | "No contact has them" could be an hour old | fixed |
| [8302](loss-inside-a-region-clogged-large-blocks.md) | Loss inside a region clogged large blocks | fixed |
| [8253](limits-were-copied-from-a-charter-once.md) | Limits were copied from a charter once | fixed |
| [8254](nitro-was-offered-a-size-that-was-too-large.md) | Nitro was offered a size that was then too large | fixed |
| [8150](a-mute-node-cost-over-three-seconds.md) | A mute node cost a client or a proxy over 3 s | fixed |
| [8200](a-proposer-fetched-and-dropped-the-same-blobs.md) | A proposer fetched and dropped the same blobs | fixed |
| [8255](eager-heights-outran-ev-nodes-sequencer.md) | Eager heights outran ev-node's sequencer | fixed |
| [8100](a-command-hung-after-an-unsigned-order.md) | A command hung after an unsigned order | fixed |
| [8301](slow-fsyncs-stopped-all-posts.md) | Slow fsyncs stopped all posts | fixed |
| [8500](one-liar-made-a-launch-skip-rounds.md) | One liar made a launch skip rounds | fixed |
| [8501](a-validator-did-not-ask-for-a-seal-that-a-peer-had.md) | A validator did not ask for a seal that a peer said it had | fixed |
| [8750](a-slow-disk-fell-behind-for-good.md) | A slow disk fell behind for good | fixed |
| [8850](rebooted-validators-awaited-a-rotated-key.md) | Rebooted validators awaited a key that had been rotated away | fixed |
| [8455](a-rebuilding-newcomer-reported-a-lost-record.md) | A newcomer that rebuilt its index reported a lost signing record | fixed |
| [9350](replacing-cold-disks-in-turn-lost-the-window.md) | Replacing cold disks in turn lost the window | fixed |
| [9351](verify-miscounted-a-store-with-a-base.md) | `barge verify` miscounted a store with a base | fixed |
| [9352](lost-disks-exceed-the-bound-on-work.md) | A validator that keeps losing its disk exceeds the bound on work | open |
| [9353](a-charter-counted-a-newcomer-without-its-cold-disk.md) | A charter counted a newcomer without its cold disk | fixed |
| [9400](a-paused-follower-raises-the-seeding.md) | A paused follower raises the seeding | open |
| [11102](a-proxys-stream-outlived-a-rollback.md) | A proxy's stream outlived a rollback | fixed |
| [10411](a-proxys-stream-from-now-skipped-blobs-after-a-rollback.md) | A proxy's stream from now skipped blobs after a rollback | fixed |
| [10702](a-stream-from-now-skipped-records-when-it-reconnected.md) | A stream from now skipped records when it reconnected | fixed |
| [10703](a-quiet-stream-by-height-could-not-resume-after-the-window.md) | A quiet stream by height could not resume after the window | fixed |
| [10706](a-misspelt-from-started-a-stream-at-the-tip.md) | A misspelt from started a stream at the tip | fixed |
| [10412](a-stream-from-the-earliest-height-skipped-a-new-proxys-window.md) | A stream from the earliest height skipped a new proxy's window | fixed |
| [10303](a-rolling-upgrade-got-followers-banned.md) | A rolling upgrade got followers banned | fixed |
| [10304](an-ordered-namespace-stopped-older-nodes.md) | An ordered namespace stopped older nodes | fixed |
| [10910](a-real-chain-passed-for-a-devnet.md) | A real chain passed for a devnet | fixed |
| [12300](an-older-release-opened-a-newer-store.md) | An older release opened a newer store | fixed |
| [10401](a-flaky-bucket-cost-an-archive-its-records.md) | A flaky bucket cost an archive its records | fixed |
| [10402](records-stayed-unreadable-after-their-gap-had-closed.md) | Records stayed unreadable after their gap had closed | fixed |
| [10407](the-go-client-could-not-pass-heights-whose-headers-were-fetched-again.md) | The Go client could not pass heights whose headers were fetched again | fixed |
| [10403](a-copy-of-a-proxys-folder-had-a-hole-that-nothing-reported.md) | A copy of a proxy's folder had a hole that nothing reported | fixed |
| [10501](a-fenced-appender-was-told-that-all-its-records-were-saved.md) | A fenced appender was told that all its records were saved | fixed |
| [10505](a-go-reader-that-started-just-before-a-rollback-missed-it.md) | A Go reader that started just before a rollback missed it | fixed |
| [10512](a-go-reader-called-an-idle-log-expired.md) | A Go reader called an idle log expired | fixed |
| [10511](equal-records-shared-one-slice-in-the-go-client.md) | Equal records shared one slice in the Go client | fixed |
| [10605](a-saved-record-was-called-fenced-once-it-had-expired.md) | A saved record was called fenced once it had expired | fixed |
| [10510](just-after-a-rollback-an-opened-epoch-was-called-unopened.md) | Just after a rollback an opened epoch was called unopened | fixed |
| [10705](barge-post-gave-up-on-many-records-and-its-retry-saved-them-twice.md) | barge post gave up on many records, and its retry saved them twice | fixed |
| [10414](barge-watch-exited-with-0-and-no-word-after-an-unsigned-order.md) | barge watch exited with 0 and no word after an unsigned order | fixed |
| [10606](the-latest-receipts-of-a-log-included-its-openings.md) | The latest receipts of a log included its openings | fixed |
| [10413](a-slow-follower-confirmed-a-celestia-height-from-the-future.md) | A slow follower confirmed a Celestia height from the future | fixed |
| [10409](a-confirmed-celestia-height-was-not-in-the-archive.md) | A confirmed Celestia height was not in the archive | fixed |
| [10707](an-abandoned-opening-fenced-the-sequencer-that-tried-again.md) | An abandoned opening fenced the sequencer that tried again | fixed |
| [10201](a-dead-cold-disk-was-ok.md) | A dead cold disk was `ok`, and its node ready | fixed |
| [10202](a-hung-cold-disk-held-up-a-new-charter.md) | A hung cold disk stopped a validator at a new charter | fixed |
| [10203](a-full-xfs-was-never-emptied.md) | A full XFS was never emptied into the cold folder | fixed |
| [10204](a-cold-path-in-the-store-emptied-segments.md) | A cold path inside the store emptied every segment | fixed |
| [10205](an-archive-went-back-to-an-old-cold-folder.md) | A short unmount sent an archive back to an old copy of its cold folder | fixed |
| [10206](blobs-on-a-late-cold-disk-got-410.md) | Blobs on a cold disk that was mounted late got 410 | fixed |
| [10207](a-copy-of-a-home-took-cold-segments.md) | A copy of a home took the original's cold segments away | fixed |
| [10208](a-moved-cold-folder-left-an-empty-mount-point-in-use.md) | After a cold folder had moved, the node wrote under the empty mount point | fixed |
| [10209](bad-sectors-on-a-cold-disk-were-never-repaired.md) | A long run of bad sectors on a cold disk was never repaired | fixed |
| [10211](a-bad-sector-in-a-cold-record-kept-a-node-down.md) | One bad sector in a cold folder's record kept a node down | fixed |
| [10214](a-read-only-cold-disk-held-up-a-refill.md) | One read-only cold disk kept a refill from ending | fixed |
| [10215](a-renamed-cold-path-took-no-blobs.md) | A cold disk that was named by another path took no more blobs | fixed |
| [10710](moving-a-node-left-its-cold-folders-behind.md) | The runbook's move of a node left its cold folders behind | fixed |
| [12400](a-node-started-on-empty-mount-points.md) | A node started on empty mount points | fixed |
| [12401](a-hot-file-displaced-a-cold-one-by-its-name.md) | A hot file displaced a cold one by its name alone | fixed |
| [12402](an-archive-ignored-its-old-cold-folders.md) | An archive ignored its old cold folders, and told the operator to delete them | fixed |
| [10101](a-node-was-live-with-half-a-block.md) | A node was live with half of a large block | fixed |
| [9640](a-new-node-was-live-without-a-blob-that-was-away.md) | A new node was live without a blob whose only sound copy was away | fixed |
| [9641](a-restart-made-a-new-node-live-without-a-blob.md) | A restart made a new node live without a blob | fixed |
| [12350](a-stalled-refill-passed-for-live.md) | A refill that stalled for 10 s passed for live | fixed |
| [12351](the-alert-and-a-newcomer-overlooked-lost-segments.md) | The alert and a newcomer's readiness overlooked lost segments | fixed |
| [12104](a-new-disk-was-live-before-it-had-the-attestations.md) | A new disk was live before it had the attestations | fixed |
| [12353](a-failed-survey-counted-as-clean.md) | A survey that failed counted as clean | fixed |
| [10213](a-lost-index-hid-a-half-done-refill.md) | A node that lost its index amid a refill was live | fixed |
| [10105](nodes-that-had-just-joined-withheld-their-headers.md) | A new validator could not join from peers that had just joined | fixed |
| [10103](a-second-base-left-gaps-that-nobody-fetched.md) | A node that replaced its base never finished filling | fixed |
| [10104](a-second-base-stopped-a-filling-node.md) | A filling node exited when it replaced its base | fixed |
| [11106](a-longer-retention-stopped-a-joining-node.md) | A joining node exited when it learned of a longer retention | fixed |
| [10310](pruning-every-node-lost-the-positions.md) | Pruning every node lost the positions of ordered namespaces | fixed |
| [10504](equal-records-were-lost-with-index-and-catalog.md) | A rebuilt archive could not place records with equal bytes | fixed |
| [10102](a-filling-node-called-a-renewed-blob-expired.md) | A filling node called a renewed blob expired | fixed |
| [10507](an-archive-never-called-a-skipped-record-expired.md) | An archive never said that a record which it lacks has expired | fixed |
| [10603](a-lagging-follower-withheld-its-own-copy.md) | A lagging follower withheld a blob that was on its disk | fixed |
| [12354](a-record-was-called-expired-as-its-header-came.md) | A record was called expired just as its header came | fixed |
| [12355](a-filling-node-dropped-the-bytes-of-a-repeat.md) | A filling node dropped the bytes of a repeat that it owed | fixed |
| [10801](validators-throttled-each-other-under-a-backlog.md) | Validators throttled each other under a backlog of small posts | fixed |
| [11101](a-store-test-outlasted-its-lane.md) | A store test outlasted its lane | fixed |
| [11001](a-returning-follower-filled-a-nodes-memory.md) | A returning follower filled a node's memory in an outage | fixed |
| [11002](a-revoked-token-went-on-opening-epochs.md) | A revoked token went on opening epochs | fixed |
| [10408](a-confirmed-record-was-not-served-after-a-kill.md) | A confirmed record was not served after a kill | fixed |
| [10404](a-payload-that-was-put-again-later-could-not-be-read-from-a-bucket.md) | A payload that was put again later could not be read from a bucket | fixed |
| [10405](an-old-record-was-never-found-in-a-distant-bucket.md) | An old record was never found in a distant bucket | fixed |
| [10406](a-new-proxy-could-not-be-filled-by-copying-packs.md) | A new proxy could not be filled by copying packs | fixed |
| [10410](one-false-height-from-a-node-made-a-proxy-spin-for-good.md) | One false height from a node made a proxy spin for good | fixed |
| [10711](the-python-example-hung-in-silence-on-a-wrong-url.md) | The Python example hung in silence on a wrong URL | fixed |
| [12105](a-hung-disk-and-a-charter-stopped-the-whole-proxy.md) | A hung disk and a charter stopped the whole proxy | fixed |
| [12102](a-proxy-among-the-archives-made-receipts-hang.md) | A proxy among the archives made receipts hang | fixed |
| [12106](one-frozen-node-hid-a-proxys-second-namespace.md) | One frozen node hid a proxy's second namespace | fixed |
| [12108](one-dead-node-kept-go-readers-out-of-a-proxys-archive.md) | One dead node kept Go readers out of a proxy's archive | fixed |
| [10506](one-read-of-a-record-scanned-an-archives-gap.md) | One read of an old record scanned an archive's whole gap | fixed |
| [10210](a-killed-node-cannot-start-while-its-cold-disk-hangs.md) | A node that is killed while its cold disk hangs cannot start | fixed |
| [10212](a-rebuild-waited-for-a-cold-disk.md) | A rebuild waited for a cold disk although the catalog was whole | fixed |
| [12403](a-cold-file-that-was-cut-short-passed-for-whole.md) | A cold file that was cut short passed for whole | fixed |
| [12404](a-disk-without-a-size-was-full.md) | A cold disk that did not know its size was full | fixed |
| [12405](votes-waited-for-repairs-and-older-blocks.md) | Votes waited for repairs and older blocks | fixed |
| [12205](a-newcomer-with-a-signer-was-ready-without-its-mark.md) | A newcomer with a signer was ready without its mark | fixed |
| [12200](an-old-signer-halted-the-chain-at-the-first-record.md) | An old signer halted the chain at the first record | fixed |
| [10301](resume-refused-the-last-receipt-after-a-power-cut.md) | Resume refused the last receipt after a power cut, and advised a rollback | fixed |
| [10903](resume-forked-the-chain-after-barge-restore.md) | Resume, as the manual printed it, forked the chain after barge restore | fixed |
| [10904](restored-validators-went-on-with-no-witness.md) | Restored validators went on with no witness, after barge recover alone | fixed |
| [10901](an-order-from-old-backups-ran-beside-the-later-validators.md) | An order from old backups ran beside the later validators | fixed |
| [10902](a-second-order-without-the-notes-ran-beside-the-first.md) | A second order without the notes ran beside the first | fixed |
| [12450](a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md) | A witness that has missed the last blocks lets restored validators go on | fixed |
| [11003](strangers-kept-a-large-record-out.md) | Strangers kept a token holder's large record out | fixed |
| [11005](record-streams-held-every-pieces-receipt.md) | Record streams held the receipts of 64 payloads each | fixed |
| [12103](a-late-verifier-could-not-be-told-of-a-fork.md) | A verifier that was updated late could never be told of a fork | fixed |
| [10309](a-backup-without-the-keys-exited-with-0.md) | A backup without the validator's keys exited with 0, and the restore preferred it | fixed |
| [10308](a-restore-wrote-into-a-surviving-store-through-a-link.md) | A restore wrote into a surviving store through a link | fixed |
| [10306](a-backup-that-lacked-a-rotten-blob-exited-with-0.md) | A backup that lacked a rotten blob exited with 0 | fixed |
| [10307](one-bad-sector-stopped-every-backup.md) | One bad sector at an archive stopped every backup | fixed |
| [10305](one-bad-sector-in-a-backup-stopped-every-restore.md) | One bad sector in a backup stopped every restore | fixed |
| [10302](a-backup-whose-retired-key-was-deleted-could-not-be-restored.md) | A backup whose retired key was deleted could not be restored | fixed |
| [10311](a-restore-left-out-an-archives-pruned-blobs.md) | A restore left out an archive's pruned blobs, and exited with 0 | fixed |
| [10312](a-restore-took-the-given-up-store.md) | A restore took the given-up store, and called it sound | fixed |
| [10313](a-linked-folder-of-backups-was-copied-into-itself.md) | A linked folder of backups was copied into itself | fixed |
| [10314](a-backup-left-out-a-tls-key-in-data.md) | A backup silently left out a TLS key in `data/` | fixed |
| [10704](a-backup-to-a-bucket-landed-in-the-current-folder.md) | A backup to a bucket, a host or `~` landed in the current folder | fixed |
| [10708](a-restore-turned-a-linked-certificate-into-a-copy.md) | A restore turned a linked certificate into a copy that was never renewed | fixed |
| [10709](the-backup-of-a-filling-node-claimed-all-its-blocks.md) | The backup of a filling node claimed all its blocks | fixed |
| [10607](a-node-that-awaited-the-registry-was-called-damaged.md) | A node that awaited the registry was called damaged | fixed |
| [12550](one-rotten-shared-file-spoiled-every-backup.md) | One rotten shared file spoiled every backup unseen | fixed |
| [12551](a-restore-brought-back-an-erased-key.md) | A restore into a surviving home brought back an erased key | fixed |
| [12552](a-followers-rotten-key-passed-verify-and-the-backup.md) | A follower's rotten key or ticket passed `barge verify` and the backup | fixed |
| [11004](a-strangers-streams-at-a-proxy-stalled-its-archive.md) | A stranger's streams at a proxy stalled its archive | fixed |
| [12002](a-lying-node-passed-a-record-off-as-a-plain-blob.md) | A lying node passed a record off as a plain blob | fixed |
| [12109](one-old-blob-from-a-proxy-cost-every-header-since.md) | One old blob from a proxy cost every header since | fixed |
| [12720](a-segment-whose-copy-of-sections-had-failed-never-got-one.md) | A segment whose copy of sections had failed never got one | fixed |
| [12000](a-follower-gave-receipts-from-given-up-blocks.md) | A follower gave receipts from given-up blocks that it fetched during the post | fixed |
| [12451](removed-validators-stalled-a-reboot.md) | Removed validators that were switched off stalled the next reboot | fixed |
| [12201](a-draft-from-a-fast-clock-passed-both-guards.md) | A draft from a fast clock passed both guards against a stale order | fixed |
| [12204](a-slow-signer-took-its-node-away-from-clients.md) | A slow signer took its node away from clients | fixed |
| [12203](a-genesis-from-a-fast-clock-did-not-launch.md) | A genesis from a fast clock did not launch until its date | fixed |
| [12202](a-revoked-old-key-locked-out-a-validator-that-missed-its-rotation.md) | A revoked old key locked out a validator that had missed its rotation | fixed |
| [12701](restored-disks-were-live-before-they-had-the-attestations.md) | Restored disks were live before they had the attestations | fixed |
| [12600](a-rotation-at-a-signer-reported-a-key-that-had-been-at-the-node.md) | A rotation at a signer reported a key that had been at the node | fixed |
| [12601](an-abandoned-rotation-left-a-key-for-the-next-break-in.md) | An abandoned rotation left a key for the next break-in | fixed |
| [12001](a-rollback-makes-ended-signatures-valid-again.md) | A rollback makes ended signatures valid again | fixed |
| [10601](a-large-record-that-outlives-its-pieces-blocks-its-streams.md) | A large record that outlives its pieces blocks its streams | fixed |
| [12101](a-handover-after-an-unsigned-order-leaves-the-verifier-stuck.md) | A hand-over after an unsigned order leaves the verifier stuck | fixed |
| [10701](later-records-keep-the-due-one-out-of-a-proxy.md) | Later records keep the due one out of a proxy | fixed |
| [10503](later-records-keep-the-due-one-out-of-a-nodes-memory.md) | Later records keep the due one out of a node's memory | fixed |
| [10502](later-records-take-the-share-that-the-due-ones-pieces-need.md) | Later records take the token's share that the due one's pieces need | fixed |
| [10802](a-flood-at-a-follower-holds-up-posts-within-their-shares.md) | A flood at a follower holds up posts within their shares | fixed |
| [10508](equal-records-got-their-follower-throttled.md) | Equal records got their follower throttled | fixed |
| [10509](records-behind-a-gap-get-their-follower-throttled.md) | Records behind a gap get their follower throttled | fixed |
| [10906](a-charter-makes-a-lagging-follower-refuse-every-post.md) | A charter makes a lagging follower refuse every post | fixed |
| [12960](a-lagging-follower-refuses-posts-until-it-has-passed-a-change.md) | A lagging follower refuses posts until it has passed a change | partly fixed |
| [10907](a-follower-that-fell-behind-in-a-quiet-while-refuses-every-post.md) | A follower that fell behind in a quiet while refuses every post | fixed |
| [10905](a-node-on-a-slow-link-never-catches-up.md) | A node on a slow link never catches up | fixed |
| [10908](a-new-node-on-a-slow-link-never-leaves-height-0.md) | A new node on a slow link never leaves height 0 | fixed |
| [10909](slow-disks-make-a-chain-that-commits-answer-503.md) | Slow disks make a chain that commits answer 503 | fixed |
| [10604](a-node-that-had-missed-a-rotation-was-banned.md) | A node that had missed a rotation was banned | fixed |
| [10803](a-full-validator-throttles-the-followers-that-it-has-refused.md) | A full validator throttles the followers that it has refused | fixed |
| [12003](a-follower-within-a-wide-clock-bound-saves-no-post.md) | A follower within a wide clock bound saves no post | fixed |
| [12800](posts-were-dealt-ahead-and-then-ended.md) | Posts were dealt ahead, and ended before their height opened | fixed |
| [12721](at-a-new-proxy-a-stream-from-the-earliest-height-never-began.md) | At a new proxy a stream from the earliest height never began | fixed |
| [12722](after-a-kill-a-proxys-streams-lacked-confirmed-records.md) | After a kill a proxy's streams lacked confirmed records | fixed |
| [12107](in-a-stall-a-proxy-withheld-archived-blobs-by-commitment.md) | In a stall a proxy withheld archived blobs by commitment | fixed |
| [12500](a-proxys-check-of-the-window-was-put-off-if-no-node-answered.md) | A proxy's check of the window was put off if no node answered | fixed |
| [12723](a-stopped-proxys-packs-lacked-the-sections-of-its-last-records.md) | A stopped proxy's packs lacked the sections of its last records | fixed |
| [12700](one-lost-blob-hid-the-rest-of-its-block.md) | One lost blob hid the rest of its block from live | fixed |
| [12702](an-adoption-left-a-node-filling-for-good.md) | An adoption of empty blocks left a node filling for good | fixed |
| [12357](every-restart-measured-every-cold-file.md) | Every restart measured every cold file before the node was live | fixed |
| [12452](a-peer-can-pass-an-order-on-without-what-it-undoes.md) | A peer could pass an order on without the charters and orders that it undoes | fixed |
| [12741](restored-signers-left-no-note.md) | Restored signers left no note, and the chain replaced blocks | fixed |
| [12740](after-an-order-resume-advised-another.md) | After an order, the resume that the status printed advised another order | fixed |
| [12742](an-old-signing-record-hid-a-followers-restore.md) | A former validator's old signing record hid its restore | fixed |
| [12743](a-removed-validator-passed-for-a-witness.md) | A validator that was restored from before its removal passed for a witness | fixed |
| [12744](an-empty-validator-passed-for-a-witness.md) | An empty validator passed for a witness until it saw its own vote | fixed |
| [12745](an-order-names-no-lock-of-a-signer.md) | An order names no block that only a remote signer has locked | fixed |
| [12453](a-lagging-follower-took-a-live-chain-for-stalled.md) | A lagging follower took a live chain for stalled | fixed |
| [12746](the-help-had-a-draft-used-as-an-order.md) | The help had a draft used as an order, which waited for nobody | fixed |
| [12763](a-first-backup-without-the-stores-disk-exited-with-0.md) | A first backup without the disk of its store exited with 0 | fixed |
| [12765](a-backup-without-the-state-folder-exited-with-0.md) | A backup without the state folder exited with 0 | fixed |
| [12762](bad-sectors-in-a-short-file-stopped-every-backup-and-restore.md) | Bad sectors in a short file stopped every backup and restore | fixed |
| [12764](a-backup-took-lost-certificates-for-lost-blobs.md) | A backup took lost certificates for lost blobs | fixed |
| [12760](a-backup-exits-with-0-without-a-file-that-is-no-blob.md) | A backup exits with 0 without a file that is no blob | fixed |
| [12761](one-bit-in-a-backups-list-stops-the-restore.md) | One bit in a backup's list stops the restore | fixed |
| [12780](a-repeat-at-a-filling-node-fails-its-verify.md) | A repeat at a filling node fails its verify, and its backup's restore | fixed |
| [12801](a-regions-followers-fetched-blocks-that-had-crossed.md) | A returning region's followers fetched blocks that had crossed already | fixed |
| [11103](posts-at-lagging-followers-waited-up-to-82-s.md) | Posts at lagging followers waited up to 82 s | fixed |
| [11105](the-benchmark-lost-a-record-at-overload.md) | The benchmark lost a machine's record at overload | fixed |
| [12900](the-router-took-a-thread-for-each-dial.md) | The benchmark's router took a thread for each dial | fixed |
| [13020](an-order-cannot-replace-destroyed-validators.md) | An order cannot replace validators whose keys are destroyed | open |
| [13060](a-follower-behind-a-slow-one-stopped-asking-for-commits.md) | A follower behind a slow one stopped asking for commits | fixed |
| [12980](after-an-outage-followers-left-their-near-gateways.md) | After an outage followers left their near gateways | fixed |
| [12981](a-follower-cannot-learn-that-very-slow-validators-wait.md) | A follower cannot learn that very slow validators wait | fixed |
| [13061](repeated-commits-filled-a-slow-link.md) | Repeated commits filled a slow link, and no follower caught up | fixed |
| [13000](needless-retransmissions-moved-sessions-to-bbr.md) | Needless retransmissions moved sessions to BBR for good | fixed |
| [12982](a-batch-too-large-for-the-links-costs-round-after-round.md) | A batch too large for the links costs round after round | partly fixed |
| [12901](a-restore-dropped-sound-attestations-for-an-older-file.md) | A restore dropped sound attestations for an older file | fixed |
| [12902](a-late-proxys-stream-waits-for-a-silent-node.md) | A late proxy's stream waits for a silent node | fixed |
| [12903](a-resumed-stream-skipped-a-readable-record.md) | A resumed stream skipped a readable record | fixed |
| [12904](a-short-retention-refuses-a-slow-celestia-payload.md) | A short retention refuses a slow Celestia payload | open |
| [13110](an-idle-chains-first-receipt-had-expired.md) | An idle chain's first receipt had expired | fixed |
| [13111](restored-signers-took-a-mere-draft.md) | Restored signers took a mere draft | fixed |
| [13112](a-draft-in-force-locked-a-restored-validator-out.md) | A draft in force locked a restored validator out | fixed |
| [13100](two-restores-forced-an-order-that-lost-a-receipt.md) | Two restores forced an order that lost a receipt | fixed |
| [13101](a-start-before-the-restore-let-validators-recover.md) | A start before the restore let validators recover | fixed |
| [12905](slow-links-outlast-the-calm-with-a-long-past.md) | On slow links a long past outlasts the calm | open |
| [12906](a-lone-validator-dated-a-block-ahead.md) | A lone validator dated a block 1.6 s ahead | fixed |
| [12907](empty-blocks-passed-over-an-outages-small-posts.md) | Nearly empty blocks passed over an outage's small posts | fixed |
| [12908](a-height-took-a-fourth-honest-round.md) | A height took a fourth honest round | open |
| [12909](a-backup-missed-attestations-that-can-be-signed-again.md) | A backup missed attestations that can be signed again | fixed |
| [13450](a-seed-did-not-replay-when-the-index-began-a-log.md) | A seed did not replay when the index began a new log | fixed |
| [13400](a-node-could-choose-the-chain-at-every-command.md) | Without a genesis, a node could choose the chain at every command | fixed |
| [13401](a-client-without-a-checkpoint-forgot-its-charters.md) | A client without a checkpoint forgot its charters | fixed |
| [13402](a-repeated-take-over-saved-its-files-twice.md) | A repeated take-over saved its files twice | fixed |
| [13403](two-proxies-shared-the-default-archive.md) | Two proxies shared the default archive | fixed |
| [13404](a-change-of-the-registry-stopped-a-running-rollup.md) | A change of the registry stopped a running rollup by the way | fixed |
| [13405](an-old-private-key-passes-for-a-public-one.md) | An old private key passes for a public one | partly fixed |
| [13406](only-the-operators-diligence-kept-the-registry.md) | Only a manual step kept a copy of the registry | fixed |
| [13350](an-order-could-not-keep-a-locked-block.md) | An order could not keep a block that was only locked | partly fixed |
| [13351](a-validator-with-blocks-of-a-void-charter-crashed.md) | A validator with the blocks of a void charter crashed | fixed |
| [13352](a-wrong-clock-misdated-the-note-of-a-restore.md) | A wrong clock misdated the note of a restore | partly fixed |
| [13353](a-start-before-the-restore-let-a-draft-pass.md) | A start before the restore let a draft pass for an order | fixed |
| [13354](one-restored-file-made-a-signer-a-restored-validator.md) | One restored file made a signer a restored validator | fixed |
| [13355](a-start-that-synced-before-the-restore-let-validators-recover.md) | A start that synced before the restore let validators recover | fixed |
| [13356](a-paused-machine-keeps-the-quorums-word.md) | A paused machine keeps the quorum's word | open |
| [13407](a-post-without-a-key-named-no-release.md) | A post without a key named no release | fixed |
| [13408](nginx-counted-no-stream-of-records.md) | The sample for nginx counted no stream of records | fixed |
| [13410](a-validator-that-missed-the-launch-counts-as-restored.md) | A validator that missed the launch counts as restored | open |
| [13411](a-small-flood-passes-for-a-backlog.md) | A small flood passes for a backlog | open |
| [13412](a-liar-ends-more-rounds-after-a-start.md) | A liar ends more rounds after a start | open |
| [13413](a-copy-that-cannot-see-its-original-takes-its-cold-folder.md) | A copy that cannot see its original takes its cold folder | open |
| [13414](a-silent-relay-passes-for-a-local-program.md) | A relay that adds no header passes for a local program | open |
| [13420](a-rehearsal-locked-a-user-out-of-the-real-chain.md) | A rehearsal locked a user out of the real chain | fixed |
| [13421](a-restarted-proxy-was-refused-by-its-predecessor.md) | A restarted proxy was refused by its predecessor | fixed |
| [13422](a-take-over-failed-after-a-record-that-it-could-not-read.md) | A take-over failed after a record that it could not read | fixed |
| [13423](a-take-over-called-other-files-saved.md) | A take-over called other files saved | fixed |
| [13424](a-rollback-left-the-wrong-registry-beside-the-key.md) | A rollback left the wrong registry beside the operator's key | fixed |
| [13357](a-removed-newcomer-stalled-a-reboot.md) | A removed validator that was once a follower stalled a reboot | fixed |
| [13358](a-recovery-that-had-worked-exited-with-1.md) | A recovery that had worked exited with 1 | fixed |
| [13359](resume-overlooked-a-lagging-followers-receipts.md) | Resume overlooked a lagging follower's receipts | fixed |
| [13360](a-status-named-no-way-on-from-a-lost-block.md) | A status named no way on from a block that no node has | fixed |
| [13250](a-node-far-behind-counted-as-full.md) | A node that was far behind counted as full | fixed |
| [13251](a-lost-blob-stops-the-nodes-that-are-below-it.md) | A lost blob stops the nodes that are below it | open |
| [13252](a-node-without-any-cold-disk-repaired-nothing.md) | A node that had given up its only cold disk repaired nothing | fixed |
| [13253](an-old-fast-disk-took-a-half-repaired-cold-file-for-whole.md) | An old fast disk took a half-repaired cold file for whole | fixed |
| [13254](a-repair-in-the-page-cache-counted-as-done.md) | A repair that was only in the page cache counted as done | fixed |
| [13255](new-nodes-waited-at-block-0-for-a-base-that-nobody-had.md) | New nodes waited at block 0 for a base that nobody had | fixed |
| [13256](a-chore-called-the-index-corrupt-amid-a-base.md) | A chore could call the index corrupt while a node took its base | fixed |
| [13257](verify-passed-a-store-without-its-whole-headers.md) | `barge verify` passed a store without a file of whole headers | fixed |
| [13258](a-first-start-used-an-empty-mount-point.md) | A first start used an empty mount point | fixed |
| [13259](a-second-descent-showed-an-absurd-rate.md) | A descent that began again showed an absurd rate | fixed |
| [13300](a-restart-hid-a-post-that-the-store-had-missed.md) | A restart hid a post that the store had missed | fixed |
| [13301](a-copy-of-a-bucket-passed-for-the-original.md) | A copy of a bucket passed for the original | fixed |
| [13302](a-progress-from-before-an-order-hid-kept-records.md) | A progress from before an order hid kept records | fixed |
| [13303](a-gap-after-a-period-hid-it.md) | A gap after a Celestia period hid it | fixed |
| [13200](a-flood-at-many-followers-throttles-them.md) | A flood at many followers throttles them, and holds up posts within their shares | fixed |
| [13201](a-gateway-that-gives-no-credit-holds-payloads.md) | A gateway that gives no credit holds a follower's payloads | fixed |
| [13202](lying-proposers-make-honest-ones-pass-a-share-over.md) | Lying proposers make honest ones pass over a post within its share | fixed |
| [13203](unread-streams-held-a-proxys-blocks.md) | Unread streams held a proxy's blocks | fixed |
| [13204](a-late-slice-banned-an-honest-peer.md) | A late slice banned an honest peer | fixed |
| [13205](a-false-length-in-a-header-allocated-128-kb.md) | A false length in a header allocated 128 kB | fixed |
| [13206](a-namespace-was-taken-for-a-route.md) | A namespace was taken for a route | fixed |
| [13361](a-shard-of-a-given-up-branch-got-its-sender-banned.md) | A shard of a given-up branch got its sender banned | fixed |
| [13304](a-lagging-follower-made-its-proxy-order-a-fallback.md) | A lagging follower made its proxy order a fallback | fixed |
| [13305](a-flaky-bucket-made-a-proxy-call-its-blobs-expired.md) | A flaky bucket made a proxy call its blobs expired | fixed |
| [13306](a-repeat-of-a-large-record-got-another-expiry.md) | A repeat of a large record got another expiry | fixed |
| [13307](a-proxy-stored-no-nitro-batch-on-a-slow-chain.md) | A proxy stored no Nitro batch on a slow chain | fixed |
| [13308](later-pieces-held-up-the-due-record-in-a-tokens-share.md) | Later pieces held up the due record in a token's share | fixed |
| [13309](behind-nginx-an-abandoned-opening-fenced.md) | Behind a default nginx, an abandoned opening fenced | fixed |
| [13310](a-gateways-limit-cost-the-archive-its-large-frames.md) | A gateway's limit cost the archive its large frames | fixed |
| [13207](a-flood-that-is-dealt-ahead-leaves-a-share-eight-posts.md) | A flood that is dealt ahead leaves a share eight posts a block | fixed |
| [13260](a-quick-swap-of-a-cold-disk-went-unnoticed.md) | A copy that took a cold disk's place within a second was not checked | fixed |
| [13261](positions-that-every-node-had-lost-never-came-back.md) | Positions that every node had lost never came back | fixed |
| [13262](a-retired-contact-made-a-keepers-search-last.md) | A retired contact made a keeper's search last | fixed |
| [13362](overlooked-validators-stayed-mute-below-a-pending-charter.md) | Overlooked validators stayed mute below a pending charter | fixed |
| [13451](a-flood-took-the-slots-of-posts-that-were-being-checked.md) | A flood took the slots of posts that were being checked | fixed |
| [13263](a-fill-hid-a-lost-shelf-from-the-survey.md) | A write just after a start hid a lost file from the survey | fixed |
| [13209](a-mute-node-costs-eight-seconds-after-a-lost-round.md) | A mute node costs a post 8 s after a lost round | open |
| [13210](followers-that-beg-keep-an-honest-one-behind.md) | Followers that beg keep an honest one behind | open |
| [13208](a-given-post-can-be-passed-over-by-four-blocks.md) | A given post within its share can be passed over by four blocks | open |
| [13211](a-floods-first-seconds-can-throttle-a-follower.md) | A flood's first seconds can throttle an honest follower | open |
| [13363](homes-rebuilt-by-hand-began-an-era-again.md) | Homes that were rebuilt by hand began an era again | fixed |
| [13364](a-quorum-denied-a-carried-block.md) | A quorum denied a block that an order carried over | fixed |
| [13365](a-carried-block-of-a-late-round-halted-its-era.md) | A carried block of a late round halted its era | fixed |
| [13311](a-list-that-hung-kept-a-gap-open.md) | A list that hung kept a gap open | fixed |
| [13264](headers-were-asked-for-again-and-again-on-a-slow-link.md) | Headers were asked for again and again on a slow link | fixed |
| [13212](a-burst-within-a-share-waits-for-credit.md) | A burst within a share waits for credit | open |
| [13265](an-old-copy-of-a-cold-disk-ended-a-repair.md) | An old copy of a cold disk ended a repair | fixed |
| [13266](a-missed-cold-file-kept-a-node-filling-for-an-hour.md) | A missed cold file kept a node filling until the hourly listing | fixed |
| [13312](a-record-in-an-unfinished-block-was-not-found-after-a-kill.md) | A record in an unfinished block was not found after a kill | fixed |
| [13452](the-witness-saw-pruned-blocks-committed-late.md) | The simulator's witness saw pruned blocks committed late | fixed |
| [13453](a-longer-storms-backlog-outlasts-the-calm.md) | A longer storm's backlog outlasts the calm | open |
| [13454](a-lying-contact-keeps-an-archive-filling.md) | A lying contact keeps an archive filling | open |
| [13455](a-take-over-on-a-slow-link-is-saved-twice.md) | A repeated take-over on a slow link is saved twice | open |
