# Trees for large blocks

2027-01-08

## The problem

At 30 MB/s a follower that feeds four sends 120 MB/s, which is all of a gigabit link. A validator relays 1.5 times the chain's bytes, and a whole copy for its tree makes that 2.5: 150 MB/s in a burst of 60.
A model gave small posts a p99 of 3.1 s with a fan-out of four, and no gain from one over two. It fed 40 trees from 120 validators, a third each, and did not say how they form.

## How three validators come to share a tree

| Option | What is wrong with it |
|---|---|
| Each root asks its other two standbys for a third | Every validator still has a root of its own, so nothing is saved |
| Roots that find no mates join other trees | A root's standbys are three of 24, and followers that climb take the places that come free |
| Fixed crews, of which only the first takes a root | A dead leader, or a small network, leaves followers unfed |
| Fixed crews, whose other two say that they are busy | Chosen. A busy node takes a follower that nobody feeds, and that one then moves. A validator still has one place, so liars can take no more of its uplink than before |

With 120 validators and 400 followers that all start within a second, all are fed after 1.1 s. After 4.2 s there are 40 trees, each with three validators, and 40, 80, 160, 118 and 2 followers at each depth.

Thirds go by a row's place and the height, since a hash would divide a block of five rows unevenly. By the height alone, a lone rollup's rows, which come in every third block, mostly fell to one validator (0.63 of them). So the height's thirds and ninths count too.

## A late third

A follower that has a decided block and some of its rows asks for the rest, once no row has come for 150 ms and a row's time at 100 Mbit/s. A root dismisses the mate that was late, for 5 s at first and for longer each time, and its upstream takes that third.
A row that the upstream owed counts as a miss, or one that sent only the commits would never be left. In the simulator, with six validators and eight followers in one region, the longest wait of 24 posts was 0.45 s, and 0.69 s after a mate froze.

A follower wrote nothing before the commit, because its upstream can show it rounds that never were. It now writes round 0 early, which costs at most the one turn that validators store too.

## Figures

`barge bench --traffic harbor` with 16 validators and 10 followers on 32 quiet cores, three runs each. The second column has the [new manifest](manifests.md) and other changes too. No step was measured alone.

| | Before | With these trees |
|---|---|---|
| Bytes that a validator sends for each of the chain's | 2.24 | 1.9 |
| A follower's CPU, in ns a byte | 15 | 9 |
| Small posts' p99, in seconds | 1.41, 1.31, 1.11 | 0.81, 0.85, 0.86 |
| The same in a burst | 9.6, 5.9, 4.9 | 2.02, 2.04, 1.82 |
| Payloads' mean, in seconds | 2.3, 2.1, 2.1 | 1.0 |

## Still open

- In a burst, followers received 1.1 to 1.25 bytes for each of the chain's. One that is two blocks behind turns to sync, and fetches whole blocks whose rows are on their way.
  We tried keeping the upstream's commits of later heights, and holding sync while rows keep coming. In the simulator two mates then sent almost nothing, and a frozen mate cost 2.1 s in place of 0.7. The cause was not found.
- A busy root whose region has no other place goes on feeding its child. Having the two change places was tried, and not finished.

## Wrong guesses

- Children of two busy nodes moved into each other's trees, and formed rings: six blocks were missed when ten followers turned busy. A busy node no longer names its children to a follower that is fed.
- A follower whose standbys all led to busy roots never moved. It now asks its neighbours too.
- The first threshold for being busy was 1 MiB a second, which any rollup with batches would pass. It is 5.
