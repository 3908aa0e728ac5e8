# Open bugs that have no test yet

A model that tested `f9313310` saw these among 120 validators and 400 followers, on 220 machines with four cores each. The nodes had real TCP in five emulated regions, 1 Gbit/s each, registered shares and a retention of 30 s. The hosts withheld 7 to 10% of most machines' processor time, and up to 63% of the worst.

Each job was run once, with the scripts of `bench/machines` and `--traffic harbor --warmup 5s`. The records show no wrong answer, fork or crash, and every recorded post was saved. None has been shown at a smaller size.

## 11104. The backlog of an outage outlasts its target

**How it showed.** With `--cut us-east,us-west --outage 30s --outage-at 5s`, the first block came 1.3 s after the heal. But from 35 to 65 s after it, payloads still waited 16 s in the mean and 21.9 s at worst, where the target is 2 s.

**Cause.** That is what a capacity of about 45 MB/s gives under a load of 30. A link carries 114 MB/s of blobs. At the limit, validators send 1.86 bytes for each byte of the chain, and use two thirds of their links. For the rest they probably [wait for one dealer](where-the-time-goes.md), which these runs did not measure.

**Next.** It needs more capacity. At that ratio a link ends at 61 MB/s.
