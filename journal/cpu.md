# A block's processor time, and peak memory

## The problem

A validator among 120 spent about 100 ms of a one-core VM on a full block. The aim was half of what `d4fbc82` takes, and two thirds on a follower.
**Both are missed** ([the runs](past-runs.md#processor-time-and-peak-memory)). This is where the time goes, what was taken out, and what it would cost to take out the rest.

## The profiles

`perf record -g`, kernel included, of 120 validators with one thread each on five cores of a busy machine, with a block every 2 or 1.45 s. The figures are per cent of the nodes' samples,
from one run each. The first is of `e09bd9a` with full blocks, and the second of `fc22e23` with half-full ones, so they show where to look and not what was gained.

| | Before | After |
|---|---|---|
| Sending: the system call, which on loopback also delivers the packet | 12 | 16 |
| Sending: TLS, and waking the writers | 4 | 4 |
| Reading: system calls and TLS | 10 | 12 |
| Reading: decoding, budgets and the inbox | 13 | 13 |
| Checking votes' signatures | 14 | 12 |
| Checking shards, and rebuilding and hashing blobs | 6 | 6 |
| Go's monitor thread | 10 | 9 |
| Go's scheduler and `epoll` | 5 | 4 |
| The collector | 2 | 2 |
| The rest: the replica's rules, the disk, the API and, in the second run, blobs that were pulled | 24 | 22 |

- **The profile is flat, and over half of it is paid by the message.** A validator sends 119 prevotes, 119 precommits and 119 shards a block, and receives as many.
  Each touches a socket and a session that nothing has touched for hundreds of milliseconds, so most of it misses the cache: a write takes about 20 µs.
  With distance between the nodes, messages come one at a time, each wakes the process, and a block costs half as much again. What follows gains next to nothing there.
- **Cryptography is a fifth,** and the disk a twentieth. The manifest that every shard repeats is 1% of its bytes, and is verified once.
- **A follower's time is mostly the bytes:** hashing, TLS both ways and the file system are half of it. Go's monitor and scheduler are a quarter. A certificate of 81 signatures takes 1.4 ms, and was already checked in one batch.
- **Go's monitor thread is a tax of a tenth.** Any ordinary system call wakes it, and it then wakes every 70 µs for as long as the process is busy, up to 50 times. A node works in short bursts, and each begins with a write to disk.

## What is in use

- **Votes are checked in batches of up to 16** (`6a2ae8c`). One signature takes 31 µs alone, 23 among four, 18 among eight, and 17 among 16 or 81.
  A vote waits only while it cannot bring about a step, so a quorum is seen no later, but for the 0.3 ms of its last batch. That includes a quorum of votes for different blocks, which starts a timer.
- **The replica does not run again for a vote that waits, or for a shard that completes no blob.** That is about nine messages of ten. The simulator skips the same calls.
- **One goroutine writes for all sessions, and one watches them.** A write never waits: what a full socket does not take is kept, and another goroutine waits for it.
  Sessions have no timers, which were set up to four times for each message.
- **Sockets use raw system calls on Linux.** We expected that to remove the monitor's tenth. It removed a small part, because the disk wakes the monitor just as well.
- Frames share their buffers, the inbox allocates nothing for a message that comes alone, and a single vote is decoded without reflection.

## Votes through hubs

Since messages cost the most, we built the design that sends fewer (`983f800`, removed in `90a4887`). Each region's validators form groups of eight, whose first member is a hub.
Votes for a block in round 0 go only to the hubs and the next proposer, and each hub sends its group the polka and the commit. A validator then sends about 32 votes a block instead of 238.

These are 120 validators with full blocks on a quiet 32-core machine, with the [commands in the benchmarks](past-runs.md#processor-time-and-peak-memory), seed 1 and one run each, in turn. The trial was built on `fc22e23`.

| | `d4fbc82` | All to all | Hubs | The busiest validator, with hubs |
|---|---|---|---|---|
| 400 followers, one thread each: ms a block | 74.1 | 51.8 | **38.8** | 49.7 |
| seal to commit p50 / p99, ms | 208 / 1,029 | 115 / 1,058 | 75 / 329 | |
| 20 followers, two threads each | 64.1 | 57.1 | **46.0** | 59.4 |
| | 135 / 264 | 87 / 199 | 50 / 124 | |
| The same in five regions | 84.8 | 83.6 | **60.3** | 82.0 |
| | 267 / 336 | 266 / 362 | 264 / 326 | |

Hubs save a fifth to a quarter on average and nothing on a hub, and while nothing fails their extra hop costs no time. That is still not half. We did not keep them, because of what the trial leaves out:

- A group whose hub is dead or lies learns of each quorum only by repair, 350 ms late. A liar can stay just under that for ever. With a third of the validators lying, every quorum needs such a group.
- The argument that an honest proposer's round decides assumes one hop for a vote.
- Most validators no longer see the votes beyond a quorum, by which they know who keeps up, and which they remember for the others' recovery.

Each has a remedy, such as two hubs, and a return to all-to-all after any delay. Together they are a second way to vote, for about 20 ms of each second. The trial did not run on VMs, where packets cost more.

## What else did not pay

- **One thread in place of two** saved 4% (37.3 against 39.0 ms, one run each of 40 validators in five regions), so the node does not adapt its threads to its load.
- **A timer slack of 1 ms** makes the monitor thread sleep longer. With 40 validators and 60 followers on five busy cores, in turn, a follower took 10.3 and 11.5 ms a block without it and 9.4 and 9.0 with it,
  and a validator 22.7 and 24.7 against 22.9 and 21.7. A thread inherits its slack, and the monitor starts before any code of ours, so the node would have to execute itself again.
  It would also be up to 2 ms late to hand its only thread on from a call that waits for the disk. We left it out, for 1 or 2 ms a second.

These were reasoned about, and not built:

- **Not checking the votes beyond a quorum** would save 1.3 ms. But they are what a validator remembers of the others, for their recovery, and how it notices equivocation.
- **Half-aggregated certificates** are half the size, but take the same multiplication as a batch, and single votes can no longer be taken from them.
- **Sleeping a millisecond before each look at the sockets** would save wake-ups only where messages come close together, as on loopback, and would add to each hop.

## Peak memory

A node may take 150 MB as a validator and 80 as a follower, of which 23 are the program's own pages. At full speed, catching up passed both. Three things added up.

- **Garbage grew with the live heap,** by half of it on top of a fixed 32 or 16 MiB. It is now a fifth, on top of 24 or 8. The heap is mostly blobs, which the collector need not read.
- **Sync held 24 MiB and committed 8 at a time,** and the store makes four copies of each certificate while it commits. Now it is 12 and 4, or 256 blocks. With 10 MiB the pipeline was too short to keep four peers busy, and two tests failed.
- **Each thread holds memory of its own,** and lets more replies be checked at once. A node now uses eight at most, unless `GOMAXPROCS` says otherwise.

A follower fetched 2,500 full blocks from six validators, all on five cores of a busy machine. Every run is listed.

| Collector and sync | Threads | Peak, MiB | Processor, s |
|---|---|---|---|
| Before | 1; 4; 32 | 87; 75, 88; 88, 86 | 5.2; 5.5, 6.3; 6.2, 6.5 |
| The pace set after each collection, for a heap of 28 MiB or a quarter more than is live (`fff5b5e`) | 1; 4; 32 | 102; 100; 65, 79 | 5.7; 7.4; 7.7, 8.7 |
| A fifth on top of 12 MiB | 1; 4; 32 | 69; 72; 79, 84 | 5.6; 6.2; 6.8, 7.2 |
| And sync holds half as much | 1; 4; 32 | 62; 66; 80, 77, 89 | 5.6; 6.5; 7.0, 7.2, 6.7 |
| And at most 256 blocks in a commit | 2; 8 | 65; 72, 81, 73, 77 | 5.4; 7.3, 6.5, 6.9, 6.7 |
| A fifth on top of 8 MiB, and sync holds 10 | 8 | 73, 71, 64, 67, 73 | 7.8, 8.6, 8.6, 8.5, 8.1 |

Setting the pace after each collection needs no ballast, but it comes too late: the pace for a small heap still holds when the heap has just grown.
The lower peak has its price. A follower that catches up at the speed of its disk takes about a third more processor time, and on a quiet machine reaches 70% of the speed of a plain copy where it reached 84%.

### No ballast

2027-01-08. The ballast [could become resident](bugs/the-ballast-could-become-resident.md). In its place the collector's percentage is off, and after each collection the memory limit is set to the runtime's overhead, the live heap, a fifth of that and the same allowance as before.
A late update makes the next collection come early, where a late percentage made it come too late. And a node cannot outgrow the limit for more than one collection, which was the objection to a fixed one.

Four validators and a follower took full blocks for 20 s, and a second follower then fetched 270 full blocks, on three cores of a busy machine. The two builds alternated, and every run is listed.

| | Validator: processor, ms | Peak, MiB | Follower: processor, ms | Peak, MiB | Catching up: processor, ms | Peak, MiB |
|---|---|---|---|---|---|---|
| Ballast | 716, 761, 630 | 69, 69, 70 | 600, 662, 565 | 48, 47, 47 | 1,174, 897, 885 | 65, 68, 74 |
| **A limit that follows** | 717, 742, 692 | 67, 67, 66 | 617, 625, 602 | 45, 46, 45 | 1,002, 769, 939 | 63, 62, 69 |

Processor time differs by less than the runs do. A validator collected 10 times with either, and a follower 28 times against 24 to 26. One run with Go's default had peaks of 51, 42 and 76 MiB, and 44 and 60 collections, at no visible cost with only four validators.
