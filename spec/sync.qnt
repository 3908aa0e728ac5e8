// Catching up while the chain grows, peers prune and lie, and the node crashes.
//
// There is one chain, as height.qnt shows, so a height stands for its certified
// block. A liar cannot forge one, but it can send any, with or without its blobs,
// and call anything pruned. Every honest reply is among those, so peers need no state.
module sync {
  type Flaw =
    | None
    | BelievePruned     // a peer's word is enough to skip blocks
    | ExpireByOwnTime   // a block's window starts at its own time, not its child's
    | AnchorFromReply   // a reply is committed wherever it starts
    | SkipBlobCheck
    | RebaseEarly       // before the headers reach down to the tip
    | RebaseAfterAll    // although live commits have passed the edge meanwhile

  pure val RETENTION = 4

  // wire.SyncReply: the blocks from first to last.
  type Reply = { first: int, last: int, whole: bool, pruned: bool }

  // What is durable. Each action below is one atomic write.
  type Store = { earliest: int, tip: int, blobs: Set[int], headers: Set[int] }

  type State = {
    flaw: Flaw,
    times: List[int], // of the blocks, by height
    store: Store,
    before: Store,    // one step ago
    target: int,      // catchup.Syncer: the highest certificate seen,
    edge: int,        // the block to rebase on, or 0,
    descent: int,     // and the height of the after header to link
    seen: Set[str],   // what has happened, for the witnesses
  }

  var s: State

  pure def max(a: int, b: int): int = if (a > b) a else b
  val top = s.times.length() - 1

  // Genesis.Expired, as the block at height `by` proves it.
  def expired(height: int, by: int): bool = height < by and s.times[by] - s.times[height + 1] > RETENTION

  def believedExpired(height: int, by: int): bool =
    if (s.flaw == ExpireByOwnTime) height < by and s.times[by] - s.times[height] > RETENTION else expired(height, by)

  action become(after: State): bool = s' = { ...after, before: s.store }

  def noting(after: State, happened: bool, event: str): State =
    if (happened) { ...after, seen: after.seen.union(Set(event)) } else after

  // The next block may follow a stall that is longer than the window.
  action grow =
    nondet gap = Set(1, 2, RETENTION + 1).oneOf()
    become({ ...s, times: s.times.append(s.times[top] + gap) })

  action seeCertificate = become({ ...s, target: top })

  // Store.Commit, the one path for consensus and sync.
  def committing(low: int, high: int, whole: bool): State =
    val heights = low.to(high)
    val blobs = if (whole) s.store.blobs.union(heights) else s.store.blobs
    { ...s, store: { ...s.store, tip: high, blobs: blobs, headers: s.store.headers.union(heights) } }

  action commitLive = all {
    s.store.tip < top,
    become(committing(s.store.tip + 1, s.store.tip + 1, true).noting(s.edge > 0, "live commit during a descent")),
  }

  // catchup.Check, Syncer.receivePruned and Syncer.commitBlocks.
  def receiving(r: Reply): State =
    val tip = s.store.tip
    val target = max(s.target, r.last)
    if (not(r.whole) and s.flaw != SkipBlobCheck) s
    else if (r.pruned)
      if (r.first <= tip + 1 or s.edge > 0) s
      else if (believedExpired(r.first - 1, target) or s.flaw == BelievePruned)
        { ...s, target: target, edge: r.first, descent: r.first - 1 }
      else { ...s, target: target }.noting(true, "false claim")
    else if (s.flaw == AnchorFromReply) committing(r.first, r.last, r.whole)
    else if (s.edge == 0 and r.first <= tip + 1 and tip < r.last)
      { ...committing(tip + 1, r.last, r.whole), target: target }.noting(r.first <= tip, "overlapping reply")
    else { ...s, target: target }

  action receive = all {
    top > 0,
    nondet first = 1.to(top).oneOf()
    nondet last = first.to(top).oneOf()
    nondet whole = Bool.oneOf()
    nondet pruned = Bool.oneOf()
    become(receiving({ first: first, last: last, whole: whole, pruned: pruned })),
  }

  // Store.Backfill. A header is stored only once its child has vouched for it.
  action linkHeader = all {
    s.edge > 0 and s.descent > s.store.tip,
    become({ ...s, descent: s.descent - 1, store: { ...s.store, headers: s.store.headers.union(Set(s.descent)) } }),
  }

  // Syncer.planRebase, Syncer.descend and Store.Rebase.
  action rebase = all {
    s.edge > 0 and (s.descent <= s.store.tip or s.flaw == RebaseEarly),
    if (s.edge <= s.store.tip + 1 and s.flaw != RebaseAfterAll) become({ ...s, edge: 0 })
    else
      val store = { earliest: s.edge, tip: s.edge, blobs: Set(s.edge), headers: s.store.headers.union(Set(s.edge)) }
      become({ ...s, edge: 0, store: store }.noting(true, "rebased")),
  }

  // Store.Prune, by the node's own tip, and without the grace that only helps peers.
  action prune = all {
    believedExpired(s.store.earliest, s.store.tip),
    val store = { ...s.store, earliest: s.store.earliest + 1, blobs: s.store.blobs.exclude(Set(s.store.earliest)) }
    become({ ...s, store: store }.noting(true, "pruned")),
  }

  // Replica.anchor: nothing but the store's tip is left.
  action crash = become({ ...s, target: 0, edge: 0 }.noting(s.edge > 0, "crash during a descent"))

  action start(f: Flaw): bool =
    val store = { earliest: 1, tip: 0, blobs: Set(), headers: Set() }
    s' = { flaw: f, times: [0], store: store, before: store, target: 0, edge: 0, descent: 0, seen: Set() }

  // The die only makes it likely that a random run gets somewhere.
  action step =
    nondet die = 1.to(10).oneOf()
    if (die == 1) any { crash, commitLive } else any { grow, seeCertificate, receive, linkHeader, rebase, prune }

  // Promise 2, and the first half of promise 3.
  val rangeIsWhole = s.store.earliest.to(s.store.tip).subseteq(s.store.blobs)

  // The second half.
  val onlyForward = s.store.tip >= s.before.tip and s.store.earliest >= s.before.earliest

  // Promise 5: only what has expired is refused,
  val windowIsKept = s.store.earliest == 1 or expired(s.store.earliest - 1, top)

  // and it is refused as expired, never as unknown.
  val headersAreKept = 1.to(s.store.tip).subseteq(s.store.headers)

  val safe = and { rangeIsWhole, onlyForward, windowIsKept, headersAreKept }

  // Witnesses: states that the runs must reach.
  val rebased = s.seen.contains("rebased")
  val prunedItself = s.seen.contains("pruned")
  val refusedAFalseClaim = s.seen.contains("false claim")
  val overlappingReply = s.seen.contains("overlapping reply")
  val liveCommitDuringADescent = s.seen.contains("live commit during a descent")
  val crashDuringADescent = s.seen.contains("crash during a descent")
}
