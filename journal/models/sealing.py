#!/usr/bin/env python3
"""Prints the table of sealing.md: the wait above ideal under each rule for sealing a block that has room.

Posts arrive as Tidewater's do, three a second. A post reaches the proposer after the distance between two
regions, and a block is saved a fixed time after its seal, or after its last shards if those are later.
"""
import bisect
import random
from collections.abc import Callable

Rule = Callable[[float, float, float], bool]
Posts = list[tuple[float, float]]

SLOTS, POSTS, STEP = 6, 100_000, 0.01
ONE_WAY = [0.003, 0.032, 0.047, 0.075, 0.11, 0.072, 0.049, 0.08, 0.113, 0.036]
TO_ORIGIN, PER_BLOB, COMMIT, SHARDS = 0.05, 0.015, 0.3, 0.11


def arrivals(seed: int) -> Posts:
    """Returns for each post when it reaches the proposer and when it was made."""
    dice, now, posts = random.Random(seed), 0.0, Posts()
    while len(posts) < POSTS:
        now += dice.expovariate(3 / 1.6)
        burst, distance = dice.randint(2, 6) if dice.random() < 0.2 else 1, dice.choice(ONE_WAY)
        posts += [(now + TO_ORIGIN + distance + PER_BLOB * i, now) for i in range(burst)]
    return sorted(posts)


def waits(posts: Posts, seals: Rule, commit: float, shards: float) -> tuple[float, float, float]:
    """Returns the mean, p50 and p99. seals is given the time since the tick, since the last seal, and the longest wait."""
    ready, waited = [at for at, _ in posts], list[float]()
    tick = sealed = saved = 0.0
    while len(waited) < len(posts):
        tick, first = tick + 1, len(waited)
        now = max(tick, saved)
        while True:
            block = posts[first:min(first + SLOTS, bisect.bisect_right(ready, now))]
            if len(block) == SLOTS or seals(now - tick, now - sealed, max((now - made for _, made in block), default=0)):
                break
            now += STEP
        sealed, saved = now, max([now] + [at + shards for at, _ in block]) + commit
        waited += [saved - made for _, made in block]
    waited.sort()
    return sum(waited) / len(waited), waited[len(waited) // 2], waited[len(waited) * 99 // 100]


RULES: dict[str, Rule] = {
    "Seal on the tick": lambda held, gap, oldest: True,
    "Open for 0.25 s, unless a post is a second old": lambda held, gap, oldest: held >= 0.25 or oldest >= 1,
    "Open for 0.25 s": lambda held, gap, oldest: held >= 0.25,
    "Open for 0.5 s, gaps up to 1.25 s": lambda held, gap, oldest: held >= 0.5 or gap >= 1.25,
    "Open for 0.75 s, gaps up to 1.25 s": lambda held, gap, oldest: held >= 0.75 or gap >= 1.25,
    "The same, unless a post is a second old": lambda held, gap, oldest: held >= 0.75 or gap >= 1.25 or oldest >= 1,
    "Open for 2 s, gaps up to 1.25 s": lambda held, gap, oldest: held >= 2 or gap >= 1.25,
}

posts = arrivals(1)
ideal = waits(sorted((made, made) for _, made in posts), lambda *_: True, 0, 0)
for name, rule in RULES.items():
    print("|", name, "|", " | ".join(f"{wait - floor:+.2f} s" for wait, floor in zip(waits(posts, rule, COMMIT, SHARDS), ideal)), "|")
