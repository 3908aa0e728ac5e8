# An adversary that searches

2027-01-05. Every review of consensus had found a stall that 200,000 seeds had passed. The simulator's liars act at random times,
and a scripted attack finds only what its author thought of. So we built [liars that search](../docs/testing.md#the-adversary).
