package api

// overview begins the OpenAPI document. docs/api.md has the main rules, and this file the details.
const overview = `Post a blob to any node and wait until it is saved. Then any node returns the exact bytes.

Hashes are hex, and times are RFC 3339. An error has a stable code, and a detail that says what to do.
A post that gets 400, 401, 403, 413 or 429 is never committed through that request. After 503 or 504 it may still be,
until the error's commits_by: post the same bytes again, here or elsewhere.

A node that is syncing or stalled serves the blocks that it holds. It answers 503 where an answer could be stale:
for the latest block, receipts, the registry and lists without an end.

**Early receipts.** A receipt proves that a quorum has the blobs on disk. A follower may give it before it has the block, and then answers for that block from its
certified header, and fetches a blob that is read. That goes on while it lags: its status then has certified_height. Its height, its events and any 404 wait for the block,
and a read of its latest block or of a list without an end waits for those of its receipts.

**Caching.** A read by commitment may be cached until expires_at, and its ETag is the commitment. A read by height or by pointer
may be cached for 15 s, since the operator can roll a block back. Nothing else may be cached.

**Optional headers.** Barge-Genesis names the genesis hash that you expect, and a node of another chain answers 400.
Barge-Waited gives the milliseconds since a post's first try, of which the node credits up to 4 s in a backlog.
Barge-Pieces: true marks a batch of a payload's pieces, which a follower then uploads to only one validator.
Barge-First-Blob gives the SHA-256 of a post's first blob or piece. Without it or a signature, the repeat of over 1 MiB can get 429 in a backlog.

**Reads by height.** The operator can give blocks up, and a node that is cut off cannot know. So a route that takes "stale" answers only if a quorum has shown in the last 15 s
that the node is up to date. The node asks for that when it is read, so the first read after a pause can take a little longer. Otherwise it answers 503, unless the URL has stale=true.
A repeated post's receipt needs the same. Commitments and pointers get their bytes without it.

**Sizes.** With all framing, a request may have 4 MB, or 1.25 full batches if that is more. A caller who may post has 20 MiB
for a payload or a frame, 30 MiB for Celestia's base64, and 40 MiB for Nitro's hex. A header may have 64 lines, and that of a batch's part 1 KiB.
A client may close its sending half after the request. It may then get a 100 Continue before the answer.

**Signed posts.** Barge-Signature covers these bytes, with big-endian numbers:

    "barge/1/post" | 0x00 | genesis hash 32 | Barge-Time u64 | length u8 | namespace |
    count u8 | for each blob: SHA-256 32, size u32 | Barge-First-Try i32, if it is sent

A count above 255 is a zero byte and a u16. A manifest's size has its top bit set, though not in Barge-Blobs.
In an ordered namespace the route sets one more bit of each size: 2^30 for a piece, 2^29 for a record or its manifest, and 2^28 for an opening.
After the size, a record then has its epoch and its number, and an opening its epoch and the one that it replaces, each as a u64.
Take Barge-Time from a block that you have verified, or a Byzantine node could have you sign a post that is valid much later.
A signature lasts a minute, or half the chain's first retry window if that is less, but at least 10 s and four block intervals.
One that has expired, or is over half that long ahead, gets 400 with the chain's elapsed_ms. One that is about to expire while
the post waits gets 503, and in a backlog so does that of a post of over 32 KiB at half its life. In both cases, sign again.

Barge-First-Try keeps a Byzantine validator from overstating a post's age. Send 0 for a first try, and otherwise the milliseconds since then.
If you have known the block of Barge-Time for over 1.25 block intervals, subtract the excess. Leave it out if you may have forgotten an earlier try.`

// descriptions has what a route's summary leaves out, by the route's id.
var descriptions = map[string]string{
	"postBlob": `The body has 1 to 131,072 bytes, and no Content-Encoding. The same bytes in the same namespace get the same receipt for the retry window,
which is an hour of block time, or the retention if that is shorter. With so short a retention a repeat can get an expired receipt, so read its expires_at.

For a while after block time has leapt ahead, as after a long outage, expires_at is early by doubted_ms. The blob is still kept for the whole retention.`,

	"openEpoch": `The body is ignored. If a rival opens an epoch at the same moment, the node tries again. After 503 or 504 the older appenders may still be fenced: open again. An opening whose caller has left is not tried again, unless a relay hides that, and it can then fence the caller's next.
An opening is a blob of 32 bytes in its block, which lists leave out. To sign one yourself, use postOpening.`,

	"postRecord": `Requests may come in any order, at any nodes, but at most 16,384 numbers beyond the last that is saved. One that waits behind a gap for about five blocks gets 504 with the missing number.
A saved record's repeat gets its first receipt, at any epoch, until it expires, and then 410. Otherwise an older epoch gets 409 fenced, and a number with other bytes 409 conflict. Neither is ever committed.

A signed record is one blob. Cut a larger one as postManifest says, but take as its mask the SHA-256 of its SHA-256 and its number as a u64, and 0 as its salt.
Send the pieces to postPieces, and the manifest to postManifest with the epoch and the number. A path proves no epoch or number: the block's section of the namespace does.`,

	"postOpening": `The epoch must be the greater of replaces + 1 and the era times a million, plus 1. The opening is committed only while replaces is the namespace's epoch, and otherwise gets 409.
Its repeat gets its receipt. The position at its block, or at a later one with that epoch, has the next number.`,

	"getPositions": `With from, it waits for that height. The encoding is "barge/1/positions" 0x00 | count u16 | by rising name: length u8, name, epoch u64, last number u64.`,

	"getRecords": `An event's id is HEIGHT-HASH-INDEX-NUMBER. With that as Last-Event-ID the stream resumes after it, at any node or proxy, or gets 409 if that block was given up.
The stream also sends ids without data: before its first event if the URL alone would not bring it back to the same place, and in a quiet stream by height, where they end in the -HEIGHT-HASH of the last block passed. Always resume with the last id, as a browser does.
Without from or from_height it begins with the next block, and refuses a parameter that looks like a misspelling of them. Only ordered namespaces mark pieces, so in any other a payload's pieces come as blobs before it.

The stream ends rather than skip a record, after a comment that says why. Drop an event that is cut short. A quiet stream has a comment every 10 to 15 s.`,

	"postBatch": `Each part of the form is one blob, and none may repeat. A signed batch has at most 512. Blobs that are already committed keep their receipts,
also if another post got them in first. A batch that is larger than the token's quota gets 413.`,

	"postPayload": `The node cuts the body into pieces, and posts them and a manifest. The commitment and the height are the manifest's, and the payload expires with its oldest piece.
Nothing leaves the node until the whole body has arrived, and it stops if the client hangs up. It answers 503 if it has no room for a piece in 30 s, and 504 if a piece is not committed in 30 s.

A payload that the chain cannot carry within one retry window gets 413. With large blocks, a node that has just refused a namespace for lack of room answers its new payloads with 429 for one block.
A retry gets the same answer while the oldest piece is inside the retry window. After that the piece is committed again, and the payload can get a second commitment. Both stay valid.`,

	"postManifest": `Cut the payload into pieces of 128 KiB. Fill a piece of under 32 bytes with zeros, and XOR the mask, which is the payload's SHA-256, into the first 32 bytes of each.
Post the pieces in batches of up to four, and the manifest together with the last ones:

    "barge/3/manifest" 0x00 | length u8 | namespace | size u32 | salt u64 | mask 32 | for each piece: commitment 32

Validators commit it only if every piece is in its namespace, in the same block or in the retry window before it. Blocks and lists then mark it as a manifest.
The salt is 0, unless an earlier copy of the manifest refers to pieces that have since been committed again.
It is then the first 8 bytes of the hash of the last piece's block, with the lowest bit set. While that one is a repeat, the one without gets 409. A manifest that misstates its pieces' size gets 400.

The mask keeps a piece from being shared with an older payload, which would expire sooner. With large blocks, start at most 128 MiB of a namespace's payloads at a time, or 224 MiB while each takes under 5 s, as the Go client does.`,

	"listBlobs": `Both heights are included. A page holds whole blocks: at most 1,000 receipts, without their paths, or one block that has more. Nothing is left out up to "through".
If the answer has "next", ask again from there. A "to" that the node has not reached gets 503, and never a shorter list. "manifests" has the commitments of the payloads on the page.`,

	"getSections": `The page begins at "from", or else with the window. It ends at "to", at the node's last block, or once it has about 128 KiB. Each part comes after its length as a u32.
Every block but the last has two: its header, as Brief.Append in package chain encodes it, and the namespace's section, as Section.Append does.
The last part is the last block, in JSON as from /v1/blocks/{height}?namespace=. Verify that one, and then each earlier header by the parent hash of the one after it.`,

	"getNamespaces": `Shares are in full blobs a second. To verify the answer, compare its hash with registry.in_force in a block.`,

	"getNamespace": `Usage is counted since the node started, and nothing certifies it. All unregistered names count together, as (commons).
blobs_per_second covers the last minute, and share_used divides it by the share. "saved", "refusals" and the waits cover the posts that entered at this node, and the waits only the last 256.`,

	"getWriter": `A signature cannot be withdrawn: a node that has seen one can get it committed if the key becomes a writer in time. So ask this first, and sign nothing after a 403.`,

	"postRegistry": `The body is encoded as by Registry.Append in package chain, and needs no token. A change governs from the third block after its own.
It gets 409 if another registry has taken its sequence number, or if its era has ended. One that was committed gets its receipt again, until that expires.
One that follows a registry which this node does not have in force yet gets 503. A node that has lost this very registry takes it back, whatever it answers.`,

	"getBlob": `The node checks the hash on every read. If the blob is damaged, it fetches it again, and answers 503 if that takes over 2 s.
For a manifest this returns the manifest's own bytes. A 410 names the block as "height", and the node's earliest_height. A 404 does not cancel a pending post.`,

	"getReceipt": `With a namespace, this gives the newest receipt there. The node first has a quorum confirm that it is up to date.`,

	"getPayload": `The manifests of releases before 1.0 are plain blobs, and are still read. One is valid only if it is in the namespace that it names, each piece is in the block that it names,
and the last of those blocks has the hash that it names. Any other blob gets 404 here.`,

	"getBlock": `With a namespace, the block lists only that namespace's blobs, with a proof that there are no others.`,

	"getTestimony": `The node asks the validators. It answers 503 if no quorum replies in 30 s, or as soon as it cannot commit.`,

	"getAttestation": `The node waits up to 4 s for one, and then answers 503. A block from before a quorum had BLS keys gets 404.`,

	"getEvents": `An event's id is HEIGHT-HASH, and its data is the block. Last-Event-ID overrides "from", also at another node, and gets 409 if the chain has no such block.
With a namespace, every block is still sent, but lists only that namespace's blobs. A stream ends rather than skip a block.
An open stream holds its next event back while the node lacks a quorum's word.
A browser's EventSource does not retry after an error status, so open it again after 429 or 503. When it resumes by itself, with Last-Event-ID and Accept: text/event-stream, it gets an empty stream in place of 503, and tries again.`,

	"getStatus": `"state" is live, filling, syncing or stalled, and "reason" says why. cannot_commit and no_room say why posts get 503. "down" names the validators that are down.
"rebuild", "repair" and "older" show the progress of an index rebuild, of repairs, and of an archive's search for older blocks.`,

	"getPeers": `Only 'barge peers --home' gets the peers' addresses, and on a test network so do programs on the node's own machine.`,

	"altDAPut": `At /altda/{namespace}/fallback_after/5m/put, a stall gets 504 in place of 503 until it has lasted so long.`,

	"nitro": `The methods are getSupportedHeaderBytes, getMaxMessageSize, store, recoverPayload, collectPreimages and recoverPayloadAndPreimages.
With a scope there are also generateCertificateValidityProof and generateReadPreimageProof, and a batch whose size is a multiple of 32 gets a zero added, which Brotli ignores.
The timeout of store is ignored. Reading an attested certificate needs a quorum's word, or stale=true, since a rollback can make it invalid.

Send one call in each request. A refusal is a JSON-RPC error whose data is the usual problem. 401, 403 and an early 429 stay HTTP statuses.`,

	"celestia": `blob.Submit packs its blobs into one post of up to 16 MiB, with 66 bytes for each, ignores its options, and returns the height. The same blobs get the same height for an hour.
blob.GetAll returns the blobs of every Submit with that height, or null. It ignores other posts, and any payload with a piece that is over two hours, or half the retention, older than its manifest.
A blob's commitment is the one that its writer sent, or else its SHA-256. Of several with one commitment, blob.Get returns the first for which it is true, and else the first.
header.GetByHeight, header.NetworkHead and header.LocalHead give Barge's height, chain id and time.

A node that is not live refuses every read. With stale=true it serves the heights that it has. Errors are as for Nitro.`,

	"celestiaEvery": `Height N has the blocks whose uptime is at least N-1 durations and under N, in their order, and may have none. It exists once a later block does, and has the time of the last block before that one.
So every node and proxy gives the same heights for one duration, and an outage adds none. They stand still while the uptime is paused.
blob.Submit answers when its height exists, or after 30 s or in a stall without waiting for that.`,
}
