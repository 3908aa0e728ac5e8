# Posts travel once

2027-01-10

## The problem

A follower uploads a batch to all three of its gateways. Pieces and backlogs go to one, and three sets of rules decide that: `pool/pieces.go`, `pool/backlog.go` and the byte limits in `pool/handover.go`. A new signature sends the bytes again.
The plan was one rule in their place. Every gateway gets the signed post, and the bytes leave the follower when a proposer wants them. It had to be no slower for batches and payloads, and to take fewer lines.

**It met neither condition, so it is not in the product.** Two changes that prepare for it are.

## What is in the product

**A post is one value.** Its age and its mark as pieces travelled in context values, and `Annotate` then attached them to the latest request. Now `pool.Request` carries them from the API to the pool, also across a change of charter.
`client.AsPieces` stays, since it is exported. A malformed `Barge-Waited` is now refused only on a post.

**The pool says when it lets go of a post.** A token's share counts a post whose client has left. The API used to assume that the pool kept such a post for 48 blocks, or for 8 after a stall.

| Option | Result |
|---|---|
| The API asks the pool | Not built. A request would wait for the node's loop, which may be stuck |
| The pool enforces tokens' shares | Not built. The API must refuse before it reads a body, so both would count |
| **`Request.Released` is called when the post leaves** | Built. A post keeps one such request for each token, so retries in a long stall take no memory |

**`order.Profile` has the sizes** that choose a post's way, and that bound the work on it. No value has changed. Tests of a block's size remain where they choose a rule and not a size, as for sealing at once.

## What was tried

Both designs send a post of over 32 KiB without its bytes, and the gateway asks for each blob. Chains of six blobs a block send bytes as before, so Tidewater was not measured again. Stripes and detours stay.

- **Through gateways** ([patch](unlanded/bytes-through-gateways.patch)). A gateway gives a post to a turn without having its bytes, and asks the follower when the proposer asks. The offer says so, and the proposer does not count such a request against the gateway. A follower that is late must then deliver before its posts are offered.
- **Before the offer** ([patch](unlanded/bytes-before-offers.patch)). The first gateway asks at once, and offers only what it holds. A follower that withholds can then cost a proposer nothing. A backup asks at once for a batch on a calm chain, and otherwise after four blocks, or twelve in a backlog.

All figures are simulated, at `6e10571f`. The simulator did not yet run the real outboxes, and followers were fed by trees. Nothing was run over real TCP.

### A quarter of Harbor

`TestAQuarterOfHarbor` has 10 validators and 5 followers, and plays each seed with and without shares. Each cell is in seconds: the mean of the runs' means, and of their p99s. With so few batches and payloads, a p99 is about the longest wait.

| Seeds 1 to 3 | Calm: small | Batch | Payload | Burst: small | Batch | Payload |
|---|---|---|---|---|---|---|
| Today | 0.63; 0.93 | 0.77; 1.20 | 1.36; 1.65 | 0.79; 1.34 | 1.09; 1.99 | 2.21; 3.13 |
| Through gateways, all three giving | 0.67; 1.03 | 0.85; 1.27 | 1.31; 1.72 | 0.79; 1.30 | 1.16; 2.10 | 2.19; 3.06 |
| The same, with backups that wait four blocks | 0.65; 1.02 | 0.80; 1.22 | 1.31; 1.64 | 0.78; 1.30 | 1.10; 1.94 | 2.28; 3.26 |

| Seeds 1 to 6 | Calm: small | Batch | Payload | Burst: small | Batch | Payload | Uploads of each large byte |
|---|---|---|---|---|---|---|---|
| Today | 0.65; 0.99 | 0.88; 1.50 | 1.50; 1.82 | 0.82; 1.38 | 1.15; 2.12 | 2.34; 3.31 | 1.83 |
| Before the offer | 0.67; 1.04 | 0.87; 1.49 | 1.47; 1.87 | 0.81; 1.37 | 1.24; 2.37 | 2.31; 3.39 | 1.63 |
| The same, asking sooner and copying batches in a burst too | 0.68; 1.03 | 0.91; 1.53 | 1.53; 2.16 | 0.81; 1.39 | 1.23; 2.21 | 2.39; 3.35 | 1.71 |

The largest gaps are only about twice their standard errors. But batches in a burst were slower in 9 of the 12 pairs of runs, and the change in the last row, which was meant to cure that, did not. The patch includes that change, which was not run on full links.

### Full links

`TestSaturatedLinksCarryFewCopies -full 15 -full-followers 15` has links of 50 Mbit/s. Each cell has seeds 1 to 3. With 10 s signatures it counts for 12 s, and with 60 s ones for 20. So few blocks leave an error of about a tenth.

| | Blobs a second, 10 s signatures | 60 s signatures | What a validator then receives for each byte |
|---|---|---|---|
| Today | 20.9, 20.7, 21.1 | 24.4, 20.0, 20.6 | 1.34, 1.50, 1.52 |
| Through gateways, all three giving | 17.9, 20.3, 16.9 | | |
| The same, with backups that wait | 17.1, 15.1, 14.8 | | |
| That, taking old posts for a backlog | | 22.3, 20.8, 19.6 | 1.25, 1.29, 1.28 |
| Before the offer | **22.9, 21.9, 23.5** | **23.5, 24.0, 23.0** | 1.31, 1.29, 1.34 |

## Wrong guesses

- **That three gateways would choose the same turn.** They get a post together, but have different tips and allowances. Proposers then fetched 1.3 to 1.6 times the large bytes, where they fetch 1.15 today. So a backup must wait after all, and the rule of `pieces.go` only moves.
- **That an honest follower answers within `timing.Transfer`.** On full links it does not. All its gateways then took it for one that withholds, and each fetched its whole backlog. That was about half of all uploads.
- **That the proposer's request is early enough.** On full links the further hop came with smaller blocks: 11 to 15 in a run, in place of 7 to 10. Gateways then saw no backlog, and fetched three copies for their offers. Bytes that already wait at a gateway are what keeps a turn full.
- **That a gateway can tell a backlog.** It sees only what its followers hand over, which is little just then. The follower's own pool is the better witness, so `backlog.go` only moves too.
- A first trial of asking before the offer gave 22.9 to 25.7 blobs a second at 1.14 copies. Most of its bytes had been uploaded during the warm-up.

## Why neither was chosen

The first is no faster on full links, and adds 113 lines to `posts`. The second gains about 8% there, but is a little slower at Harbor, and adds 50. It also lacks the rule that replaces a gateway which withholds pieces, so every payload would go on waiting four blocks for it. With that rule it is today's design and one more round trip.

Neither patch is whole. The tests of the old rules are not replaced, the new field has no fuzz test, and no simulated follower withholds bytes. Both leave out `wire.pb.go`, which `go generate` writes.

**What to try next.** The second design differs from today's in two things that could gain: a new signature travels without the bytes, and a backlog anywhere on the chain ends the copies. They were not measured apart. Each could be added to today's rules in a few lines. Measure again once followers pull, since the trees take their uplinks here.
