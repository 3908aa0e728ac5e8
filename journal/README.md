# The journal

Why Barge is as it is: each problem, what was tried, and what lost. Figures are as of the commits that they name.
[docs/](../docs/architecture.md) says how it works now.

| Entry | Question |
|---|---|
| **Consensus** | |
| [engine.md](engine.md) | Why a state machine of our own, in a level-triggered replica? |
| [progress.md](progress.md) | Why can liars cost a round, and never minutes? |
| [sealing.md](sealing.md) | When does a proposer seal, and when do the others give up on it? |
| [timeouts.md](timeouts.md) | How long does a round wait when the machines are too slow? |
| [worst-liars.md](worst-liars.md) | What do the worst liars that we know cost, and why do the targets stay missed? |
| [liars-turns.md](liars-turns.md) | How are liars' turns kept from following each other, without changing anybody's share? |
| [wasted-turns.md](wasted-turns.md) | What may a frozen or lying proposer cost, and how long is it remembered? |
| [leaving.md](leaving.md) | When does a node stop that has been told to? |
| [eager.md](eager.md) | Can the wait be shorter than a block? |
| [recovery.md](recovery.md) | How does a validator with an old or empty disk avoid signing twice? |
| [signing-copies.md](signing-copies.md) | Why has the signing record two copies, and what does the second cost? |
| [proved-starts.md](proved-starts.md) | How is a restart told from a restore of the whole machine, and whom does a rebooted validator wait for? |
| [fence.md](fence.md) | In which rounds may a validator sign after a start, rule by rule? |
| [prevote-on-the-header.md](prevote-on-the-header.md) | What would a prevote before the rows gain, what must then hold, and why is it not in the product? |
| [client-module.md](client-module.md) | How does a program import the client without the node's dependencies? |
| [retired-keys.md](retired-keys.md) | How is a block believed once its signers have retired? |
| [signing-across-charters.md](signing-across-charters.md) | What becomes of the record, the floor and a proved start at a change of the charter? |
| [remote-signer.md](remote-signer.md) | What must a signer keep and check, so that no node can make it sign twice? |
| [clocks.md](clocks.md) | What may a wrong clock cost, even on every machine at once? |
| [on-time.md](on-time.md) | How can a blob be refused on time, and never early? |
| [forks.md](forks.md) | What keeps a restored quorum from forking the chain, and who notices if it does? |
| **Moving blobs** | |
| [stream.md](stream.md) | How does a blob reach every validator before its block is due? |
| [rows.md](rows.md) | Why is a block signed, checked and written in rows, and what does its header commit to? |
| [drafts.md](drafts.md) | Should the origin or the proposer spread a blob, under a flood and after an outage? |
| [way-of-a-post.md](way-of-a-post.md) | Why does only the proposer spread blobs, and what did attacks and real machines find? |
| [availability.md](availability.md) | What keeps liars from spoiling a round with blobs that only its proposer has? |
| [followers.md](followers.md) | How does a follower find an upstream, and leave one that fails it? |
| [lighter-followers.md](lighter-followers.md) | How are 400 followers fed 30 MB/s? |
| [early-receipts.md](early-receipts.md) | How does a slow follower delay none of its clients? |
| [sync.md](sync.md) | How does a node catch up from peers that may lie? |
| [sync-by-rows.md](sync-by-rows.md) | How does a node fetch a block that no frame can hold? |
| [one-fetch-loop.md](one-fetch-loop.md) | Can one loop and one score do all of catching up, also at full load? |
| [return.md](return.md) | What happens when a whole region catches up at once? |
| [transport.md](transport.md) | What carries a message? |
| [peer-port.md](peer-port.md) | How does a member get past strangers at the peer port? |
| [budget.md](budget.md) | How much may a member make a node do? |
| [overload.md](overload.md) | Who is served when too much is posted, and how large is a block then? |
| [fair-commons.md](fair-commons.md) | What is left of the commons while a third of the validators flood it? |
| [slots.md](slots.md) | Who gets the next slot, when names are free? |
| [fetch-ahead.md](fetch-ahead.md) | How do hundreds of small posts and 20 MB/s of pieces reach a proposer that does not wait? |
| [posts-travel-once.md](posts-travel-once.md) | Should a post's bytes stay at its follower until a proposer wants them? |
| [backlog.md](backlog.md) | Why did a burst tip the chain into a slow state, and why did payloads wait among 120 validators? |
| [supply-at-the-limit.md](supply-at-the-limit.md) | Why did blocks not fill while a rollup's payloads waited? |
| [sweep.md](sweep.md) | What does each corner of the charters do under ten times its capacity? |
| [what-a-caller-can-make-a-node-hold.md](what-a-caller-can-make-a-node-hold.md) | What bounds the memory behind each new message and route? |
| [twice-the-limit.md](twice-the-limit.md) | What costs the rate under overload, and why is the first run on a machine slow? |
| [registry.md](registry.md) | Who may write to a namespace, and how does every node agree on that at every height? |
| [signed-posts.md](signed-posts.md) | Who wrote a post, for how long is it valid, and when is it sent again? |
| [refusals.md](refusals.md) | When is a refusal final? |
| **One node** | |
| [wholeness.md](wholeness.md) | When may a node say that it has its whole window, and when is a block lost? |
| [layout.md](layout.md) | How was the replica split into parts, with no change of behaviour? |
| [runs-before-the-release.md](runs-before-the-release.md) | What were the published figures at `9768bd4b`? |
| [names.md](names.md) | Which words got the field's names, and what do the older entries call them? |
| [node.md](node.md) | How is its one loop kept free? |
| [store.md](store.md) | How are 66 GB a day written? |
| [slow-disks.md](slow-disks.md) | How does a node keep up when each fsync takes 0.2 s, and which fsyncs does a height need? |
| [joining-at-the-tip.md](joining-at-the-tip.md) | How does a new node vote within a minute, and never deny a blob that it has yet to fetch? |
| [cold-folders.md](cold-folders.md) | How do old blobs lie on slow disks that no vote waits for? |
| [scrub.md](scrub.md) | How is every block read twice a window? |
| [splitting-the-store.md](splitting-the-store.md) | How is the store divided into packages, and why is there one write below the tip? |
| [store-at-size.md](store-at-size.md) | What does the store keep of a block with thousands of blobs, and what does a read or a commit cost? |
| [ordered-namespaces.md](ordered-namespaces.md) | How do validators keep a log in order, and fence its old writers? |
| [what-a-proxy-holds.md](what-a-proxy-holds.md) | When does a height count as archived, and what outlives the loss of its headers? |
| [proxy-storms.md](proxy-storms.md) | Does a proxy that reports no gap serve all that it has confirmed, after any faults? |
| [anchored-streams.md](anchored-streams.md) | How does a stream of records resume without a gap, and notice a rollback? |
| [version-3.md](version-3.md) | What does version 3 add to a header, and what room does it leave? |
| [version-4.md](version-4.md) | How does a release keep from being taken for the last, and what does that upgrade cost? |
| [backups.md](backups.md) | How is a running node copied, and what does a restore put back? |
| [upgrades.md](upgrades.md) | How does a chain go on when its headers and its store change? |
| [retention.md](retention.md) | How are they deleted, under readers and crashes? |
| [disk-errors.md](disk-errors.md) | What does it do when its disk fails or fills, or its files run out? |
| [full-disks.md](full-disks.md) | When does the chain stop taking posts, so that its disks do not fill? |
| [rebuild.md](rebuild.md) | How does it get a lost index back? |
| [reads.md](reads.md) | When may it say 404? |
| [quick-readers.md](quick-readers.md) | How does a lookup take under 50 ms, and a distant reader catch up? |
| [orders.md](orders.md) | How is no block believed that the operator has given up? |
| [pointers.md](pointers.md) | What does a rollup's pointer mean? |
| [celestia.md](celestia.md) | How do rollups' protocols share one interface, and how does Celestia's fit? |
| [proxy.md](proxy.md) | How does a rollup do without a node, and keep its blobs for good? |
| [record-routes.md](record-routes.md) | How do a node and a proxy serve records alike, and how does an appender move among nodes? |
| [payloads.md](payloads.md) | How do 8 MiB fit a chain of 128 KiB blobs? |
| [manifests.md](manifests.md) | How does a manifest travel with its pieces, and who decides that it is true? |
| [paths-and-sections.md](paths-and-sections.md) | How is a block of thousands of blobs read and verified, and how fast is each way in and out? |
| [api-limits.md](api-limits.md) | How is its API divided among strangers? |
| [failover.md](failover.md) | When does a node give up on a post, and a client on a node? |
| [explorer.md](explorer.md) | Why is the explorer an ordinary client? |
| **Speed and scale** | |
| [measuring.md](measuring.md) | How much of a p99 is the engine's? |
| [past-runs.md](past-runs.md) | What was measured before rows? |
| [harbor-benchmark.md](harbor-benchmark.md) | How is mixed traffic measured, and what did each step toward it gain? |
| [real-tcp.md](real-tcp.md) | How are slow nodes and real TCP measured on one machine, and how did `b8d36700` fare? |
| [quarter-of-harbor.md](quarter-of-harbor.md) | How does the new code fare against `b8d36700` at a quarter of Harbor, run by run? |
| [many-machines.md](many-machines.md) | What did rows do among 120 validators over real TCP? |
| [where-the-time-goes.md](where-the-time-goes.md) | At full size, which phase is the longest, and what are the machines doing in it? |
| [each-change-for-capacity.md](each-change-for-capacity.md) | What does each change for capacity gain, timed in turn with the one before it? |
| [capacity.md](capacity.md) | What kept the chain at 45 MB/s, what did each change gain, and what stands in the way now? |
| [baseline.md](baseline.md) | How fast was the first version that worked? |
| [tail.md](tail.md) | Where do the slowest posts spend their time on the Tidewater network, with and without faults? |
| [cpu.md](cpu.md) | Where does a block's processor time go, and what sets the peak of memory? |
| [cpu-by-the-byte.md](cpu-by-the-byte.md) | What does a byte cost with rows, and which promises did they weaken? |
| [cpu-by-the-block.md](cpu-by-the-block.md) | Why did a light load cost more than before rows, and what lets sixty nodes share a core? |
| [one-machine.md](one-machine.md) | Do 520 nodes fit on one machine? |
| [validators.md](validators.md) | How far do all-to-all votes go? |
| [volume.md](volume.md) | What breaks at 60 blobs a block, and at 240? |
| [background.md](background.md) | What leaves the replica's goroutine? |
| [backlog.md](backlog.md) | What grows with the square of the backlog? |
| [room-to-grow.md](room-to-grow.md) | Does one proposer's link limit the size of a block? |
| [dealing.md](dealing.md) | How does a row reach every validator, and with how many bytes? |
| [dealing-ahead.md](dealing-ahead.md) | Did validators wait for one dealer, and how early may it begin? |
| [borrowing.md](borrowing.md) | To which relays does a validator listen, and what if their shards are late? |
| [after-a-failure.md](after-a-failure.md) | Where do the seconds after a proposer, a region or a third fail go? |
| [after-an-outage.md](after-an-outage.md) | What slowed the backlog of an outage, and how large may a turn be? |
| [full-links.md](full-links.md) | Why does a saturated chain carry under half of a link? |
| [pacing.md](pacing.md) | How does bulk wait for a link whose speed nobody knows? |
| [sharing-the-uplink.md](sharing-the-uplink.md) | What goes first on a full uplink, where do a validator's other bytes go, and what does its processor do at 60 MB/s? |
| [flooded-gateways.md](flooded-gateways.md) | Why did a rollup wait for so long under a flood? |
| [seeding.md](seeding.md) | Why did validators send their followers 18 copies, and how did that become three? |
| [pulling.md](pulling.md) | How do followers get blocks, when some of them are slow or lie? |
| [late-trees.md](late-trees.md) | How does a tree of followers get over being late? |
| [lost-packets.md](lost-packets.md) | What does loss cost when every vote is needed? |
| [uplink.md](uplink.md) | How is sync kept from filling the link that votes need? |
| [cost-of-fixes.md](cost-of-fixes.md) | What do the fixes of bugs cost a healthy chain? |
| [costs-of-the-fixes.md](costs-of-the-fixes.md) | What do the fixes from bug 10101 on cost in speed and availability? |
| [unlanded/](unlanded/README.md) | Which work for speed was built and measured, but not released? |
| **Operating** | |
| [attestations.md](attestations.md) | How can a contract on Ethereum check that a blob was saved, and settle a dispute of Nitro? |
| [endorsements.md](endorsements.md) | How does that contract learn which order the validators go by? |
| [deleting.md](deleting.md) | What does each place that deletes or overwrites rely on? |
| [restore-notes.md](restore-notes.md) | What may validators do that know they were restored? |
| [carried-blocks.md](carried-blocks.md) | How does an order keep a block that is only locked? |
| [two-histories.md](two-histories.md) | Which restores can no node tell from a harmless fault? |
| [parts.md](parts.md) | How does a proxy's archive lose no record to a late or false answer? |
| [packs.md](packs.md) | How does a proxy's archive last for years, and what does a restart read? |
| [charter.md](charter.md) | How do validators and limits change while the chain runs, and how does everybody follow? |
| [moves.md](moves.md) | How is a node found that has moved, and how does a key notice that it runs twice? |
| [who-is-down.md](who-is-down.md) | How does a node, a follower too, know who is down, and whom does it tell? |
| **Checking** | |
| [simulator.md](simulator.md) | How are rare schedules found and replayed? |
| [simulator-luck.md](simulator-luck.md) | Which simulator tests passed by luck, and what did the real pacer change? |
| [checker.md](checker.md) | How is every state of the voting code visited? |
| [adversary.md](adversary.md) | How are the attacks found that nobody has thought of? |
| [mutants.md](mutants.md) | Which mistakes would no test notice? |
| [prior-art.md](prior-art.md) | Which bugs have similar engines had, and which test guards against each? |
| [lanes.md](lanes.md) | How does every test run in a quarter of an hour, and how do planted bugs survive code that moves? |
| [long-runs.md](long-runs.md) | What did the longest runs of the simulator, of faults and of 2,000 nodes show? |
| [audit.md](audit.md) | How are the promises checked, in the simulator and on real networks, and what did each run show? |
| [promise-checks.md](promise-checks.md) | Do the promises hold through restores, reboots, wrong clocks and orders, and at the proxy? |
| [crossed-fixes.md](crossed-fixes.md) | Do the fixes that came with version 3 hold where they meet restores, charters, orders, signers and the proxy? |
| [limits.md](limits.md) | Which limits did the documents admit, which promises were narrowed, and what became of each? |
| [caveats.md](caveats.md) | Which warnings admitted a wrong result, a loss or a leak, and what became of each? |
| [unsafe-defaults.md](unsafe-defaults.md) | Which defaults gave a wrong result, a loss or a leak, and which were changed? |
| [contradictions.md](contradictions.md) | Where did the documents contradict each other, and which statement stands? |
| [price-of-the-fixes.md](price-of-the-fixes.md) | What do the fixes of the numbered bugs cost a healthy chain, all together? |
| [inputs.md](inputs.md) | Which files and values are tidied, and which are refused? |
| [manual.md](manual.md) | What belongs in the manual, and where did the rest go? |
| [first-use.md](first-use.md) | What tripped a newcomer? |
| [slow-signers.md](slow-signers.md) | When should a node go on without a signer that is slow? |
| [changed-tests.md](changed-tests.md) | Are the tests that were changed since `b930fe78` as strict as before? |
| [second-reading.md](second-reading.md) | And those that changed since `7d367a10`? |
| [loosened-checks.md](loosened-checks.md) | Which checks had been loosened, and which are strict again? |
| [bugs.md](bugs.md) | What was broken, how was it found, and which test guards it? |
| [untested-bugs.md](untested-bugs.md) | What is known of the open bugs that showed only among 520 nodes? |
| [bugs/](bugs/README.md) | The same for each bug that the independent reviews of `6dca25a` and later testers found: which are fixed, and at what cost? |
