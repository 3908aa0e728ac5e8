# Rows on many machines

## The questions

One machine runs Harbor's load among 16 validators and 10 followers, and is short of processors in a burst. Its emulated links have no slow start. So it cannot answer these:

1. Does A1 hold among 120 validators, where a shard is an eighth as large and there are eight times as many messages? If not, what is the bottleneck?
2. Is A2 missed only for want of processors?
3. What do a frozen proposer and a silent region cost over real TCP (A4, A5)?
4. What are W1, W2, W4 and W5 over real TCP with packets of 1,500 bytes?

The first three need 120 machines for the validators, and few followers. A trial among 15 machines comes first, since the scripts have never played Harbor.
