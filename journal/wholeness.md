# When a node has its whole window

An operator destroys the next copy when a node says `live`. Five places decided that, each in its own way: the state, `/readyz` with `barge status`, a newcomer's readiness, the alert, and a person who reads the runbook.
None counted a block that had come in part, and the state gave a refill up after 10 s. Replacing four disks by the runbook lost 320 of 480 confirmed blobs ([10101](bugs/a-node-was-live-with-half-a-block.md)).

## The design

`store.Wholeness` is the one value. It counts the debt below a base, the blocks on record as damaged, a survey that has not ended, a silent cold folder, missing positions, and uncopied attestations that nobody could sign again. A node at the tip that is not whole is `filling`.

- **The record of damage is the source.** The index always had it for missing files. Now what a read or the scrub finds goes there too, once the store has read the block again itself. The syncer's list follows the record, and not the other way round.
- **It outlasts the index,** through a copy in `blobs/damaged` that is written before any repair can give a file its full length.
- **Lost is apart.** A block is lost once every validator of the charter, every listed follower or twin, and every connected peer has said that it cannot give it, and their parts of it are stored. That is on record too, so a restart beside a stopped validator does not take it back. The record counts the block's sound blobs, since [those can still go](bugs/one-lost-blob-hid-the-rest-of-its-block.md).

## What was tried or weighed

| Option | Why not |
|---|---|
| Keep a partial block among the gaps | Two damaged copies could no longer complete each other, and a reader would not get the sound blobs |
| A longer trial | Any length passes while the only copy is away |
| Lost once every *connected* peer lacks it, as `repair.unavailable` counts | In 10101 the fourth validator is stopped, so its sessions end, and the other three all lack the block |
| Lost once every *contact* lacks it | A follower that lists only two new followers would call its whole window lost |
| Wait for every validator for a keeper's expired blocks too | Seed 310378588: an archive that had lost a cold disk stayed `filling` for good, since one validator was down. Only keepers have such blocks, and the operator names those as twins. So a quorum of the validators will do there, with all twins and connected peers |
| Wait for a peer that has been banned for a false reply | The same seed, with other delays: the archive's one listed follower forged every reply, and so never gave its word |
| Take a peer's withholding for its word | A peer with a hung cold disk withholds too. So a reply has a flag, `owes`. Without it, two new nodes would keep each other filling until the block expired |
| Keep each peer's word for good | A wiped peer denies a block, fetches it, and then its source is wiped. A word now lasts a minute and a tour, which can only delay the verdict |
| Read every blob after a rebuild | 1.25 TB at the default load |
| Wait for the attestations' sweep at every start | It reads 1,024 slots a tick, so by arithmetic a default window takes six minutes. Only a node that was new, restored or far behind waits, by a note beside the slots |
| Wait for every attestation of a new disk | It was built. A chain of 14,093 quick blocks has pages that no node has whole, and each of those waits for every peer. A new node had all its blocks, and was still `filling` 90 s later. The validators in office can sign any of theirs again, so only those of retired keys count. The status shows the rest as `copying`, and they count as soon as a charter retires their keys |

## Costs

- A silent validator or twin keeps a block from counting as lost. The nodes that lack it are then `filling` until it expires: they vote, take posts and serve all else, but `/readyz` fails. That undoes a part of the fix of [352](bugs/a-drip-of-lost-blocks-kept-nodes-not-ready.md) on purpose.
- One flipped bit makes a node `filling` until the repair has come.
- The verdict takes one request for each block and peer. In the simulator, 200 lost blocks among four validators take under two minutes with the join. A long run among 120 validators was not measured.
- If keys have retired within the window, a new node is `live` no sooner than it has copied their attestations, at 256 a tick of 250 ms at best. A past without any is passed over in one page, since an empty page now names the peer's next attestation.

## The seeded test

`TestSeedsOfOperatorsActions` plays four validators and two followers, with a past that has large blocks. As soon as one node says that it is whole, the operator may destroy up to all the other copies: by new or old disks, lost files, flipped bits, lost indexes and a stale peer's base. In between come silent links, power cuts, copied homes, and cold disks that die, move or come late.
After every event, a node that has come to say so is read, and so is what a power cut would leave of its disks. A flipped bit is excused until the node has read it, and a cold disk that has gone until the next probe. In the end every node must be whole. A seed takes about 2 s of a core, and CI plays ten.

| Seeds | Failures | Cause |
|---|--:|---|
| About 750, while it was written | | [13250](bugs/a-node-far-behind-counted-as-full.md), [13251](bugs/a-lost-blob-stops-the-nodes-that-are-below-it.md), [13253](bugs/an-old-fast-disk-took-a-half-repaired-cold-file-for-whole.md), [13254](bugs/a-repair-in-the-page-cache-counted-as-done.md), and mistakes of the test |
| 1,250 from 10,000 | 6 | Four swaps within a turn ([13260](bugs/a-quick-swap-of-a-cold-disk-went-unnoticed.md)). In two the operator never gave up a folder that the status refused; one of those was traced |
| 1,250 from 20,000 | 2 | [13263](bugs/a-fill-hid-a-lost-shelf-from-the-survey.md). In the other the operator kept only a node that was `live` three blocks behind, so the last copy must now be at the very tip |
| 2,000 from 40,000 | 4 | [13265](bugs/an-old-copy-of-a-cold-disk-ended-a-repair.md), and two of [13266](bugs/a-missed-cold-file-kept-a-node-filling-for-an-hour.md). In one, a copy of the home had set files aside before their folder moved, and the operator now gives that up. Those four pass now, and the others have not been played again |

The first version reached few of its scenes, and missed three of these five planted mistakes in 30 seeds. Its faults now wait for a refill, and often for a large block's rows.

| Planted | Caught by |
|---|---|
| A failing cold disk counts as one that answers | Seeds 2 and 4. CI keeps this one |
| A node is whole before its survey | Seeds 5 to 8, in the first version |
| Cold files are not measured | Seeds 3, 9 and 17 |
| A rebuild forgets the record of damage (10213) | Two of 30 seeds |
| A block that has come in part counts as held (10101) | Two of about 55 seeds |

It leaves out the API, attestations and backups, which `TestNoActionOfAnOperatorLosesABlobOrAKey` plays with real processes. An archive never meets a lost blob in it.

## The finders' scripts

The 25 scripts that first showed these bugs passed in three rounds, and so did their controls in one. Bug 11106 has no script.

Of the leads about joining, three could have been a loss, and were tried with real processes. New nodes did [wait at block 0](bugs/new-nodes-waited-at-block-0-for-a-base-that-nobody-had.md). Three of four newcomers that were wiped around their readiness lost no blob. Disks that were restored in turn lost no attestation. A fourth lead [showed only in a unit test](bugs/a-chore-called-the-index-corrupt-amid-a-base.md).

## What it leaves out

A keeper's expired blocks that it has skipped, and their attestations, are not in the value. The status shows them as `older` and `copying`, and the runbook names both. If every disk is replaced before its sweep ends, attestations of the keys in office can be lost. They are then signed on demand, like those that were never made, and cannot be once a quorum of those keys has retired. A follower that is neither connected nor a contact is not asked.
