# The baseline

Commit `36639b1`, tagged `baseline`, is the first that does the main job from start to finish, `barge bench` included.
Later versions are measured against it; [past-runs.md](past-runs.md) has it on the full network.

16 validators and 16 followers on loopback, on one 32-core machine that was busy with other work (load about 100).
One run each.

| `barge bench --validators 16 --followers 16` | Result |
|---|---|
| `--posts 1000` | p50 0.632 s, p99 2.229 s, ideal p99 2.201 s: **0.027 s above ideal**. 1.000 blocks/s, longest gap 1.35 s |
| `--saturate --duration 2m --retention 60s` | 1.000 blocks/s, **6.000 blobs/s**, longest gap 1.26 s |

Saturated, a validator took 27 ms of CPU a block and 43 MB, received 1.84 bytes and wrote 1.03 for each byte of blob. A
follower took 25 ms and 33 MB, and received 1.00.

Loopback hides everything that matters at this size. The same code on 220 VMs in five regions is where
[stream.md](stream.md) begins.
