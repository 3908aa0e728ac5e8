# Old and empty disks

## The problem

A log protects a validator that crashes. It cannot protect one whose disk was wiped or put back from a backup: the
files look fine and say that less was signed than was. Operators do both, so the promise "never signs twice" needs an
answer that does not rest on them remembering a flag.

## Options

| Option | Verdict |
|---|---|
| Refuse to start on an empty disk without a flag | Misses the restored disk, and the flag ends up in the unit file |
| Always sit out a few heights after a start | A network that lost power everywhere never restarts |
| Look for one's own signature in recent certificates | Sees only precommits that made a quorum, not the height in progress |
| **Ask a quorum what they hold of this key** | Chosen. It costs a round trip at each start, and nothing if the record is whole |

## Why the floor is T + 2

T is the highest certified height in a quorum's answers. The validator may have been alone in committing T + 1, and so
have signed in T + 2. To have committed T + 2 it would have needed a quorum that had committed T + 1, and one of those
would have answered.

## What we decided on the way

- **Peers remember for free.** Each signature is an fsync anyway, so the statements witnessed since the last one ride in
  the same frame. A validator that signs nothing saves them after a second. The signing log, certificates
  and index together add 3 to 4% to the bytes of full blocks at 16 validators, and about 17% at 120 with half-full blocks.
- **Every frame is synced before the next.** The first idea was to append witnessed statements without an fsync. A power cut
  could then keep a later page and drop an earlier one, which looks like damage in the middle of the log, on every
  validator at once. The whole network would have gone to its floors and needed an operator.
- **The watch never ends.** A forgotten statement that turns up after the handshake, in a late answer, a repair or a
  certificate, raises the floor too. Two running copies of one key therefore silence each other.
- **Recovery is the operator's.** If the quorum needs a validator below its floor, the chain stalls and the status says so.
  `barge recover` trusts the peers' memory instead, which may be incomplete: a precommit that only a faulty peer saw is
  a lock that nobody will restore. That is a risk for a person to accept.

## What remains

A signature that the disk lost and that no honest member of the answering quorum holds cannot be detected. That
validator then counts among the faulty. The simulator finds such runs, and charges them to f.
