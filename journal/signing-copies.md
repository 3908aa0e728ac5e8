# Two copies of the signing record

## The problem

At `b930fe78` three validators of four returned on an old or empty `data/` while the fourth was down. They went live, answered 404 for a saved blob, and all four stopped for a fork when the fourth came back.
[recovery.md](recovery.md#what-remains) argued that nothing could prevent that. Each of its arguments assumes that the signing record is lost with the blocks, and that was our own choice: `signing.log` is in `data/`, and the runbook already had the key on another disk.

A trial kept the log through the loss, and changed nothing else. All seven marked tests of bugs 2, 3, 5 and 6 passed. The real validators answered 503, and served the blob within 4 s of the fourth's return.

## Where the record goes

| Option | Verdict |
|---|---|
| Move the one log beside the key | No second fsync. But a home that is rebuilt from the key's backup, beside an intact `data/`, would then lose it, and one damaged file would still cost two heights |
| Keep only the last position beside the key | It prevents a second signature. It forgets the lock, so every lost `data/` would still need the floor and `barge recover` |
| **Write every frame to both places** | Chosen. Either copy is enough, and the protocol does not change |

## Which copy is newer

| Option | Verdict |
|---|---|
| A counter in each frame | It begins again when both copies are lost, so an old `data/` that is put back later would win. It also changes the format |
| The longer file, or its date | A rewrite shortens the log, and a restore sets any date |
| **Compare what was signed** | Chosen: the era, then the last position at each of the two heights. Between equals, the copy that forbids more |

After a power cut between the two writes either copy would do, since nothing of that frame was sent. The start must still overwrite the other copy before it goes on: it may send that frame now.
Both copies are checked against the key first, or another validator's newer log would replace the only good one.

A read-only home with no `storage.state_dir` was documented to work. To refuse it would stop such nodes at the upgrade, so both copies then go to `data/`, with a warning.

## What the second fsync costs

`go test ./internal/protocol/signer -run xxx -bench ASignature -benchtime 500x` signs a vote and makes it durable. Both copies were on one virtual ext4 disk, on a machine that was busy with other tests.

| Copies | Three runs, in ms |
|---|---|
| One | 0.40, 0.38, 0.30 |
| Two, one after the other | 0.82, 0.73, 0.54 |
| **Two at once** | 0.49, 0.51, 0.51 |

So a signature takes about 0.14 ms longer, and a height has three in a row: the seal, the prevote and the precommit. While others saturated the disk, one copy alone took up to 59 ms and two took 1.1 to 1.4 ms a moment later, which only shows the noise.
With the copies on two disks the slower one sets the time. That was not measured.

## `barge recover`

It gave silent validators 2 s, which liars could use up ([bug 2](bugs/liars-used-up-a-recoverys-wait.md)). In a trial, waiting for everybody passed that bug's test even with one copy. A longer wait would only move the limit, so the operator now names those who will never answer.
The same trial found that a premature recovery turned an intact record, which only waited for its blocks, into a lost one. That became common with the second copy, and is refused.
