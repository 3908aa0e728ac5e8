# The transport: TLS on a plain socket

A validator exchanges some 500 small messages a second with 119 peers, and 520 nodes must fit on one machine.
Earlier measurements had shown that a message costs more than its signature. So the question was how
little can stand between a message and the socket.

All numbers here are from one shared 32-core VM, over loopback, with other work running. Read them as ratios. They
come from a throwaway program around `internal/net/p2p` that does no consensus.

Since 2027-01-05 the handshake is Go's own TLS 1.3, without libp2p: [peer-port.md](peer-port.md) says why.

## What carries a message

30 processes on 8 cores, each sending a vote to the 29 others ten times a second. The session code is the same in
every row; only what is under it differs. Three runs of each.

| Under the session | CPU a message, sent and received (µs) | CPU to connect, a node (ms) | Resident (MB) | Heap and stacks (MB) |
|---|---|---|---|---|
| **libp2p's TLS on the socket** | 43, 48, 47 | 55, 58, 50 | 18 | 2.3 |
| libp2p's Noise on the socket | 44, 49, 46 | 45, 50, 49 | 16 | 2.1 |
| A libp2p host with TLS and yamux; no relay, ping, metrics or resource manager | 62, 62, 59 | 79, 88, 86 | 28 | 4.8 |
| libp2p's QUIC | 157, 141, 142 | 81, 81, 92 | 22 | 4.5 |

We had planned to use a libp2p host. We kept its identity and encryption and left out the rest. The host costs a third more
CPU a message and 10 MB a process, and it offers little that we would not have to work around: we need two lanes with a
strict priority, which yamux lacks, and dialing without backoff. The price is a chunk format of our own, and that
general libp2p tools cannot connect.

TLS and Noise tie on small messages. On full blocks, with decoding and hashing (`BenchmarkFullBlocks`), TLS moves 361
to 376 MB/s and Noise 297 to 306, so we took TLS. QUIC costs three times the CPU. We kept it as a setting, in case its
independent streams paid for that on long links with loss. They did not, and it is gone.

BBR against cubic made no clear difference to CPU on loopback (63 and 59 µs, one run each, not pinned). On separate
machines BBR, our first default, was slower, and sockets now ask for cubic. Both comparisons are in [stream.md](stream.md).
`41a00bb` is the last measured commit that has the two settings, `p2p.transport` and `p2p.congestion`.

The codec is a small part: a vote takes 0.5 µs to encode and 0.8 µs to decode, a 6.5 KB shard 4.9 and 4.3 µs
(`BenchmarkCodec`). Protobuf's trap is memory, since an empty list item of two bytes becomes a whole struct. The decoder
counts a frame's fields before it unmarshals, and the fuzz test caps what it may allocate.

## At full size

With 119 peers a process holds 5.6 MB of heap and stacks against 1.2 MB with none: 37 KB a peer. It is resident in
29 MB. When 120 validators all dial each other at the same instant, each spends 0.34 s of CPU, and the mesh is
complete after 1.8 s on 32 cores.

Through the link emulator, 120 validators and 400 followers (8,340 connections) on 16 cores, one run:

| | |
|---|---|
| Traffic | 68,000 messages and 477 MB a second, no session lost |
| The emulator | 2.5 cores and 610 MB; 790 MB at the peak, after the heal |
| Resident | validator 28 MB, follower 17 MB |
| After an 8 s partition into halves | 90% of the sessions back in 1.2 s, all in 2.1 s |

In that run a vote took 122 ms at the median, twice what the distance explains. Every node sent its blobs, shards
and vote at the same instant, and we did not separate the emulated links' queues from the machine's. With 30 validators
and votes alone, the median is 62 ms where the distances give 59, and the p99 is 112 where they give 105.

The emulator needs two files a connection, and crossed calls double that for a moment. With a limit of 20,000 it
turned some calls away while the 520 nodes started, and they were repeated.

## Cubic or BBR

We had chosen cubic, because [BBR paces a shard slowly](stream.md) on a link that carries only votes, and had tested loss and partitions each alone.
Together they brought the chain down. Ten one-core VMs in five regions, 1% loss on every long link, 2.5 posts a second. Singapore is cut off for a minute,
and two power cuts follow the heal. One run each.

| Validators, sockets | Blocks after the heal | Singapore's validators at the tip after | Then |
|---|---|---|---|
| 10, cubic, `dca01ea` | 14 in 30 s | 47 and 53 s | A block took 3 s even after the load had ended |
| 35, seven to a core, cubic, `01516b2` | 18 in 36 s | 157 s at the median | The cores were full too. The power cuts left no quorum, and *progress* broke |
| 10, always BBR, `01516b2` | 35 in 35 s | 7 s | No power cuts were made |
| 10, **BBR for a lossy backlog**, `ef8359d` | 21 in 38 s | 7 and 10 s | A block a second through both power cuts, and waits under 5 s |

In the first, `ss` showed windows of 4 to 16 packets and full send queues on the long links, about 70 KB/s each. Sync and the region's held posts
fill those links, rounds fail, and pulls of whole blobs seem to keep them full.

A socket now starts on cubic, and moves to BBR if its round trip is over 20 ms, it has lost a packet in the last 30 s, and 64 KiB wait for it.
That leaves a healthy network as it was. Always BBR got through the heal better here, where posts still waited up to 33 s, but costs every healthy block.

`ef8359d` went back to cubic ten seconds after the backlog, and counted any loss in the socket's life. An independent review measured what that does: Linux
goes on pacing cubic once BBR has had the socket. On a path of 100 ms a shard took 51 ms with cubic, 58 with BBR, and 75 with cubic after BBR. So since `d005a21` a socket
stays on BBR until its session ends. We have not measured what that costs after days, when many links may have moved.

Without BBR in the kernel the collapse remained, since nothing above TCP held back pulls on a link that is full. In the simulator, whose links know only cubic, `TestARegionReturnsOverLossyLinks` now has the region back within 15 s. That has not been repeated over real TCP.

## Decisions that were reasoned, not measured

- **One connection, not one a lane.** A second would keep a lost shard from holding up a vote, but doubles
  handshakes and sockets. Instead, bulk frames are cut into 16 KiB chunks and the kernel holds at most about 64 KiB unsent.
- **The lower key decides between crossed calls, and the first to finish wins.** "Prefer the call from the lower key"
  is simpler, but replaces a working session whenever the other call was faster.
- **Only the TCP connect is repeated in parallel.** Overlapping whole handshakes would make every attempt that was
  waiting at a heal finish its cryptography.
- **A slow peer loses its session, not single messages.** The protocol then has one kind of loss to repair, and is told of it.
- **Sends go through a goroutine of their own,** at first one for each peer, and now one for all.
  Writing from the caller would put 119 system calls into the event loop.

## What went wrong

The first run of 120 QUIC nodes never completed its mesh, and used up the machine's threads. When a node listens on a
specific address, libp2p asks the kernel for a route on every dial. Those calls blocked, each on a thread, while unanswered
dials were repeated. With the lookup turned off, 50 nodes on 8 cores connect in 0.9 s. We did not repeat the run with 120.
A QUIC dial includes its cryptography, so repeating it in parallel can still feed an overload, as TCP's does not.
