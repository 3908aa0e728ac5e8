# Attestations, and the contracts that check them

2027-01-08

## The problem

Nothing on Ethereum could check a receipt. Our own Ed25519 in Solidity takes about 800,000 gas for one signature, and a certificate has 81. So validators also sign with BLS12-381, after the commit.
The budget was 10 ms of CPU a block, two seconds, and 350,000 gas. An earlier trial had 2 ms for signing, adding up and verifying once, 111 ms for verifying each signature alone, and 235,000 gas.

gnark-crypto 0.22 on one core, in µs. Version 0.23 needs a newer Go.

| | G1 | G2 |
|---|---|---|
| Hash to the curve | 80 | 340 |
| Multiply | 84 | 190 |
| Decompress; of which the subgroup's check | 80; 44 | 98; 48 |

A check of two pairs takes 907. Signatures in G1 would save 0.5 ms of 1.8, but double the keys that the contract stores, and 120 would then fill one contract's code. So keys are in G1, as Ethereum's are.
The library's multiplication takes a time that depends on the factor. We split the key anew for each message, for 190 µs. Nobody has measured whether that hides it.

## Keys

The BLS key is derived from the voting key's seed. A file of its own would have needed its own backup, move to the signer, rotation and erasure, and the two always change together.

Checking the 120 proofs of a genesis would take about 170 ms at every `barge post`. They are checked where a genesis is made, joined or given to a contract. Reading one went from 1.0 to 1.4 ms, all of it JSON: the file grew from 12 to 50 kB.

## How signatures meet

| Option | What is wrong with it |
|---|---|
| Each rides with the next vote, which was the plan | Every validator decompresses 81 signatures, 4 ms, and looks for the liars itself. The last block before a stall has no next vote, and nothing heals a gap |
| The sum travels with the next block | Its proposer could leave it out, and to require it would let attestations stall the chain |
| **One collector asks, and others stand in** | Chosen. Three messages for each validator, and half a round trip more |

Only the third was built. It touches neither the header, the votes, sync nor the store, so the simulator does not run it, and has no BLS.

Among 120, over their first 120 blocks, an honest validator spent 1.78 ms a block, and the busiest 1.98. With 39 liars that was 2.70 and 3.35, which includes each finding all the liars once. The slowest block then took five ticks, 1.25 s, where messages take no time.
With real processes in five emulated regions the delay was 0.33 s at the median and 0.52 s at most, in one run of 100 posts. In a profile of 30 validators and 10 followers under Tidewater's traffic, it was 8% of a validator's CPU.

**Followers verify nothing until it is read.** At two blocks a second, 400 of them would take a core, and a node that syncs 18 days over an hour. A slot has to be distrusted anyway, for damage and for orders. So slots are never synced, and one path mends all of that: ask again, and at last have the block signed anew.
At first each slot was written at once. That dirtied a page for every block, and in one run of Tidewater on separate machines a validator wrote 1.59 bytes for each one saved, against 1.33 before. Slots now wait in memory for 128 at a time.
The price is that a follower whose upstream lied, and which then reaches no honest peer, answers 503.

A remote signer checks each block's certificate. On the connection for votes that would hold up a vote, so attestations have a second one.

## The contract

- **It never parses a header.** The claim repeats the height and has a second, small tree over the rows, with each row's skip bits in its leaf. Hashing the header would tie a deployed contract to its layout, and cost 70 bytes of calldata for each row.
- **Keys are stored as code.** As calldata, 12.5 kB would cost 500,000 gas at the floor of EIP-7623, and as storage about 800,000 to read.
- The first version went through all members for the total power, and took 319,000 gas for 81 signers and 359,000 in the worst case. Storing the total and walking only the set bits gave 296,000 and 338,000.
- **A precompile fails alike for a bad point and for lack of gas.** A prover could so have made a true certificate invalid. After a failure the contract repeats the call with a good point, and reverts if that fails too.
- An order is checked with Ed25519 and SHA-512 in Solidity. A BLS key for the operator would be cheaper, but a migrated chain has none.
- An order voids by height. It cannot void a fork's losing blocks below the kept one, short of voiding every old certificate.

## Nitro

Read at nitro `b72783f5a8` and nitro-contracts `efa8ce39`. Neither was run: the tests make the client's calls through go-ethereum's RPC, and build the prover's input as its source does.

**Its prover cannot prove the last read of a batch whose size is a multiple of 32.** The replay reads until it gets fewer than 32 bytes, and the prover refuses an answer of none. So such a certificate is invalid, and `store` adds a zero. Nitro's Brotli call does not ask whether input is left over.

**A full blob fits no transaction.** A path and an attestation for each piece would make certificates of up to 100 kB. A marked manifest already stands for its pieces, so it got a second tag, for pieces of 96 KiB. At six blobs a block such a piece wastes a quarter of its slot.

**A made-up charter looks like one that the contract has yet to get.** One must be provably invalid, and the other never.

| Option | What is wrong with it |
|---|---|
| Call both invalid | Whoever is quicker than the hand-over skips a true batch |
| Always revert | A batch poster stalls every dispute by naming charter 999 |
| The certificate carries the hand-overs | 13 kB each, and it cannot know where the contract is |
| A recent attestation shows that the contract is current | It rests on clocks, and on how long a dispute takes |
| **A block of the newest charter holds the certificate's hash** | Chosen. The challenger must be able to post somewhere |

A node with the wrong chain or namespace would call every certificate invalid, so that verdict needs the contract's own `scope()` in the URL.

## What the tests found

- Damaging certificates byte by byte found a true disagreement. With a false era and so a false signature, the node said invalid and the contract could not decide. Our first guess was a point off the curve, which would have disagreed too, and was not this. The contract now checks the signature before the era.
- A certificate that was cut to 42 bytes had the form of an old pointer, which is never invalid. Its second byte now differs.
- A lone validator was always its own collector, and so never asked a follower for the signatures of retired members.
- Retries at the steps 2, 4 and 8 always came to the same one of two peers.

## With and without

`barge bench --validators 4 --followers 1 --duration 75s`, seeds 1 and 2, beside a build that does not run the attester. Both shared two cores of an overloaded machine.

| | With | Without |
|---|---|---|
| A validator's CPU, ms a block | 15.4, 17.2 | 12.4, 13.8 |
| It writes, for each byte saved (seed 2) | 1.28 | 1.28 |
| Wait p50, s | 0.076, 0.122 | 0.060, 0.117 |
| Wait p99, s | 0.234, 0.338 | 0.283, 0.245 |

The waits are too noisy to show that nothing is added to them.

**Sixty nodes on one core failed on that machine, with and without.** With attestations 49 of 122 posts went unsaved (45 validators, eager), and without them 96 of 182 (50, steady). Three more runs did not end in 150 s. That needs a quiet core to settle. The test of 41 nodes passes.

### On quiet cores, and with liars as real processes

`barge bench --wan --signed --validators 61 --followers 20 --retention 20s --duration 50s --reads 20 --seed 1`, on 16 cores and a RAM disk, with 142 posts in each run.
The builds are `36e9bd08` with no attester, as it is, and with 20 validators that forge every attestation they send. They ran in turn, two networks at a time. Every validator found every liar.

| | Mean wait, s | Longest wait, s | A validator's CPU, ms a block |
|---|---|---|---|
| No attester | 0.608, 0.607, 0.569, 0.573, 0.565, 0.589 | 0.86 to 1.03 | 39.5, 40.1, 37.6, 37.0, 36.0, 36.0 |
| All honest | 0.577, 0.559, 0.571 | 0.88 to 1.10 | 40.6, 40.9, 40.2 |
| 20 liars | 0.588, 0.579, 0.580 | 0.86 to 1.04 | 41.2, 40.7, 40.9 |

So it costs about 3 ms a block, and the waits differ by less than two runs do. No round was lost. Not measured: 120 validators as real processes.
