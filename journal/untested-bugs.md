# Open bugs that have no test yet

These have shown only among 120 validators and 400 followers. [capacity.md](capacity.md) has the runs.

## 11104. The backlog of an outage outlasts its target

**How it showed.** At `f9313310`, from 35 to 65 s after an outage of 30 s, payloads still waited 16 s in the mean and 21.9 s at worst. The target is 2 s.

**Cause.** The chain carried about 45 MB/s under a load of 30.

**What is left.** `77f044cd` drains at 51 MB/s. From 35 s after the heal, payloads waited 2.5 s in the mean and 5.7 s at worst, [in one run](where-the-time-goes.md#the-answers-on-load).

## What is left of 11103

At 60 MB/s for three minutes, 42 of 115,920 posts waited over 12 s, and the slowest 33 s. The slowest got 503 about 20 times, at followers whose machine had lost 48% of its processor time. Those were 30 s behind, which was the whole retention. It is not traced beyond [that bug's fix](bugs/posts-at-lagging-followers-waited-up-to-82-s.md).
