# Processor time for each byte

2027-01-08

## The problem

The roofline of a validator is 2.3 ns a byte, and the target 5 ns at 240 full blobs a block, or 0.42 of `b930fe78`. It took 0.6 of that, and 14 to 18 ns under Harbor's mix.
In a double burst, 26 nodes and the driver filled 32 threads. **The target is still missed.**

## The profiles

`perf record -g`, kernel included, of all validators of one run on six cores of a busy machine, before the changes below. The figures are per cent of their samples, start included.

| | 240 full blobs, 7 validators | Harbor at 20 MB/s, 7 | Tidewater, 30 | The roofline, ns a byte |
|---|---|---|---|---|
| In all | 9.3 ns a byte | 15.7 ns a byte | 33 ms a block | 2.3 |
| SHA-256 | 14 | 8 | 1 | 0.6 |
| AES-GCM | 11 | 7 | 1 | 1.3 with the next line |
| TCP | 10 | 8 | 6 | |
| Copies | 7 | 6 | 1 | |
| Allocation, collection and page faults | 12 | 12 | 9 | |
| Files, and the rest of the kernel | 8 | 8 | 9 | 0.1 |
| Ed25519 | 6 | 5 | 8 | 0.1 |
| Coding | 1 | 1 | 0 | 0.15 |
| Go's scheduler and monitor | 5 | 15 | 27 | |
| The rest: plans, rules, decoding, attestations | 26 | 31 | 37 | |

- **No line is over a seventh.** Hashes, ciphers and sockets run at about the roofline's speed, on twice its bytes: with 240 blobs a validator receives 1.9 and sends 1.7, since each post reaches three of only seven validators before it is dealt.
- **Planning and checking posts was a quarter** with 240 blobs, all on the deciding goroutine.
- A RAM disk costs 0.6 ns a byte, nearly all of it to allocate pages. That is the benchmark's.
- Among 120 validators on separate machines, the one profile that was read had the same shape.

## What was tried

Two builds ran at the same time on the same cores, so that both met the same load. Each figure is one such pair. Runs of one build differ by up to 10%, so the small gains rest on the profiles.

| Change | By itself | Kept |
|---|---|---|
| Two blobs hashed at once, which fills the SHA unit | 1.75 to 2.3 and 2.5 GB/s. Hashing rows fell from 5.5% to 4.2% of a validator | Yes |
| A timer slack of 0.5 ms | Tidewater: 27.1 to 25.0 ms a block, and a follower 20.8 to 18.5, with a few more blocks. Harbor: 13.7 to 13.4 ns, and 12.5 to 11.6 | Yes |
| A slack of 1 ms | Little more, and the longest waits | No |
| Posts wake the replica only after a rest | With the paired hashes and the slack: Harbor 15.7 to 14.9 ns. Under saturation it left the plans' share as it was | Yes |
| The emulator's segments on a few agendas, and one read for each | The driver took 0.47 and then 0.43 cores with ten nodes | Yes |
| Shards decoded without reflection | Decoding fell from 5.0% to 4.0% at Tidewater's load | Yes |
| The heap in huge pages | 8.9 to 9.4 ns. A first way, by advice on a large unused object, gave 9.0 to 8.5 with fewer bytes received | No |
| The collector paced by a percentage, with the limit as a backstop | Page faults rose by two thirds | No |

**Wrong guesses.** Page faults looked like 6%, but over half of those were the heap's first growth. The memory limit was blamed for the rest, and is not the cause.
[An earlier entry](cpu.md) held that a timer slack needs the node to execute itself again. `syscall.AllThreadsSyscall` reaches the monitor thread too.
Paired hashes were expected to double the rate. They gain 1.4 times, perhaps because the threads share their cores.

These were reasoned about, and not built:

- **Blobs that point into their frame.** The frame's buffer could then not be reused, and clearing a fresh one costs what the copy does. A liar could also pin a large frame with a small blob.
- **A reader that hands its message to the replica itself,** under a lock. It saves the wake-ups that one thread in place of two saves, which was 4%.
- **TLS in the kernel,** whose AES uses wider instructions. Go's TLS does not hand over its keys.

## Beside `b930fe78`

`9e51a948` and `b930fe78` ran in turn on a machine with 32 threads, each under its own driver. That commit has other changes too.

```
TMPDIR=/dev/shm barge bench --reads 0 --drain 1s --retention 20s FLAGS
```

| Figure | Flags | Now | `b930fe78` | Target |
|---|---|---|---|---|
| A validator's ms a block | `--saturate --duration 10s --pace steady --validators 7 --followers 3 --max-blobs 240` | 407, 321, 343 | 724, 599, 555 | 0.42 of the old, **missed** at 0.54 to 0.62 |
| Blobs a second | `--rate 2700 --duration 7s --validators 4 --followers 0 --max-blobs 4096` | 1,888, 2,505, 1,819 | It cannot | 2,400, met in **one run of three** |

In the good run blocks had 345 blobs, the p99 wait was 1.4 s, and a validator took 3.4 cores. In the others a backlog formed, a byte cost 14 ns and not 11, and a validator still took only 3 cores of its 8.
So the limit is some stage with one goroutine, and not the machine. A profile of a saturated run points to the deciding goroutine, which had three times the work of the busiest worker, two thirds of it to plan the backlog. That was not isolated.
`--saturate` cannot measure this: its 24,576 posts overflow the nodes' 4,096 connections each.

## Other limits

On six cores of a busy machine, with the stores on a RAM disk:

| | Runs | Limit |
|---|---|---|
| `BenchmarkRestartWith18Days`: seconds until it serves | 0.26, 0.19, 0.14 | 2 |
| `BenchmarkReads`: the share of `http.FileServer`'s rate | 0.59, 0.49, 0.54 | 0.5 |
| `BenchmarkManyBlobs`, 20 million: seconds to open; prune all; verify; rebuild | 0.3; 0.7; 45; 68 | |

## Tidewater's load

It costs more than at `b930fe78`. [A later entry](cpu-by-the-block.md) mends a part of that. These ran in turn on six cores of an overloaded machine, which also lengthens the waits of the costlier build.

```
barge bench --pace eager --seed N --signed --wan --validators 40 --followers 10 --duration 15s --drain 2s
```

| Seeds 1, 2 and 3 | `9db0a755` | `b930fe78` |
|---|---|---|
| A validator's ms a block | 30.1, 31.0, 31.2 | 23.8, 20.2, 21.3 |
| Its bytes written for a blob's byte | 1.25, 1.38, 1.37 | 1.19, 1.30, 1.28 |
| Its peak, and a follower's, in MB | 78; 50 | 64; 42 |
| The median wait | 0.71, 0.62, 0.58 | 0.61, 0.56, 0.52 |

Attestations are about 8% of a validator, and the second signing log 2%. The rest of the difference was not traced.
Without the slack and the rest for posts, 20 validators took 34.3 and 34.6 ms in place of 30.8 and 32.2, and the waits differed both ways.

`strace` of one of 40 validators shows 10.8 kB a block for each copy of the signing log, in 2.2 syncs, and 5.2 kB for the index and the catalog. Each sync also writes a page that is only partly new.
A block has 160 to 230 kB of blobs at the eager pace, so the second copy is most of the step from 1.21 to 1.33 bytes a byte.

The log is mostly others' votes, which differ only in their signatures. Large frames are now compressed, and a vote takes under 75 bytes where it took 117.
Among 120 validators the signatures alone are 15 kB a copy, and the two certificates 10 kB. With the partly new pages that is more than a fifth of a usual eager block, so **1.2 is missed**.

## Promises that rows had weakened

| Promise | Now |
|---|---|
| A disk holds 1.25 times the blobs | A commit punches holes over the blobs of failed rounds and skipped ones. What is left is 8 KiB at most for each run of them, and one height's if the node dies just then |
| D5 | It gained a sentence and lost none |
| W8 | It is the same on every chain of up to 1,000 blobs a block, and so on all that `b930fe78` could run. Beyond that a page cannot have both whole blocks and at most 1,000 receipts. A client that goes on from `through` would miss receipts if blocks were split |
| D7, the growth | It follows from the 32 bytes that each expired blob leaves, and the longer header |
| D7, two hours past the window | **Not restored.** The code of `b930fe78` did not keep it either |

D7's 4.4 hours are the margin for clocks that all run 1% fast, which give the same headers as right ones. A node can tell the two apart by its own clock, and [refuses on time](on-time.md).
If it also deleted by that clock, a new node would find nobody with the blocks that the headers say it must hold, and could not prove that they had expired. To mend that, headers must carry the validators' monotonic time, outages included.
