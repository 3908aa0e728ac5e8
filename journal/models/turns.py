"""A queue model of Tidewater's posts behind 39 liars of 120. journal/liars-turns.md has its results.

    python3 journal/models/turns.py
"""
import random
import statistics
from collections.abc import Callable
from typing import Any

Blocks = list[tuple[int, bool]]  # each block's proposer, and whether it was full
Pick = Callable[[Blocks], int | None]

N, LIARS, ROOM, LAG, SPAN = 120, 39, 6, 3, 480


def arrivals(dice: random.Random, count: int) -> list[float]:
    at, times = 0.0, list[float]()
    while len(times) < count:
        at += dice.expovariate(3 / 1.6)
        times += [at] * (dice.randint(2, 6) if dice.random() < 0.2 else 1)
    return times


def encore(turns: int, window: int) -> Pick:
    """A proposer whose block was full gets so many more turns, within so many heights, while its blocks stay full."""
    def pick(blocks: Blocks) -> int | None:
        known = blocks[:len(blocks) - LAG + 1]
        if len(blocks) < LAG:
            return None
        if window == 1:
            p, full = known[-1]
            lane = known[::-LAG][:turns + 1]
            return p if full and (len(lane) <= turns or any(q != p for q, _ in lane)) else None
        recent = blocks[-LAG * (turns + 1) - window:]
        for p, full in known[-window:]:
            mine = [f for q, f in known[-len(recent):] if q == p]
            if full and mine[-1] and sum(q == p for q, _ in recent) <= turns and blocks[-1][0] != p:
                return p
        return None
    return pick


def play(seed: int, liar: float, fails: bool = False, junk: bool = False, blame: int = 0, pick: Pick | None = None,
         spaced: bool = False, posts: int = 1000) -> tuple[float, float]:
    """liar is how long a liar's turn takes, and blame after how many heights it is put last, if at all."""
    dice = random.Random(seed)
    posted, waits, blocks = arrivals(dice, posts + 600), list[float](), Blocks()
    now, slot, last, known, junked = 0.0, 0.0, dict[int, int](), set[int](), 0
    while len(waits) < posts:
        h = len(blocks)
        free = [v for v in range(N) if not last.get(v, -SPAN) <= h < last.get(v, -SPAN) + SPAN]
        if spaced and not fails:  # Those known to be slow keep their share, but never follow each other.
            theirs = (h + 1) * len(known) // N > h * len(known) // N
            free = [v for v in free if (v in known) == theirs] or free
        p = pick(blocks) if pick else None
        p = dice.choice(free) if p is None else p
        while p < LIARS:
            now += liar
            known.add(p)
            if blame and last.get(p, -SPAN) + SPAN <= h:
                last[p] = h + blame
            if not fails:
                break
            p = dice.choice(free)
        taken = ROOM * junk if p < LIARS else sum(at < now - 0.05 for at in posted[len(waits):len(waits) + ROOM])
        slot = max(slot, now - 10) + taken / ROOM
        now = max(now, slot)
        if p < LIARS:
            junked += taken
        else:
            now += 0.29 + 0.035 * taken
            waits += [now - at for at in posted[len(waits):len(waits) + taken]]
        blocks.append((p, taken == ROOM))
    return sorted(waits[:posts])[posts * 99 // 100 - 1], sum(p < LIARS for p, _ in blocks) / len(blocks)


TACTICS: dict[str, dict[str, Any]] = {
    "empty 0.25": dict(liar=0.25), "empty 0.8": dict(liar=0.8), "empty 1.25": dict(liar=1.25), "empty 1.6": dict(liar=1.6),
    "fails 2.3": dict(liar=2.3, fails=True, blame=LAG), "held 2.3": dict(liar=2.3, blame=85),
    "junk 0.4": dict(liar=0.4, junk=True), "junk 1.6": dict(liar=1.6, junk=True),
}
ORDERS: dict[str, dict[str, Any]] = {"lot": {}, "spaced": dict(spaced=True)}
ORDERS.update({f"encore {t} in {w}": dict(pick=encore(t, w)) for t, w in ((1, 1), (2, 1), (4, 1), (8, 1), (1, 3))})

if __name__ == "__main__":
    print("The p99 of 1,000 posts: median and ninth decile of 21 seeds. Last, the share of blocks that liars with junk get.")
    print(" " * 15 + "".join(f"{name:>12}" for name in TACTICS))
    for name, order in ORDERS.items():
        runs = [sorted(play(seed, **tactic, **order) for seed in range(21)) for tactic in TACTICS.values()]
        print(f"{name:15}" + "".join(f"{r[10][0]:7.1f}{r[18][0]:5.1f}" for r in runs), f"{statistics.mean(s for _, s in runs[-2]):5.2f}")
