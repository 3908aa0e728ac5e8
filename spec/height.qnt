// One height: proposal streams, blobs, and what must be durable before a signature leaves.
//
// Four validators, of which one lies, and the power may fail at any point of any
// signature. A validator may act on anything that was ever sent, or time out
// instead, so every delay, loss and eviction from a stream buffer is covered.
module height {
  type Flaw =
    | None
    | SendBeforeSync         // a signature leaves before the log's fsync
    | PrecommitFromMemory    // a precommit does not wait for its blobs to be durable
    | LockNotLogged          // a restart forgets the lock
    | UnstageLockedBlobs     // the clean-up after a failed round drops the lock's blobs
    | PartsNotLogged         // a restarted proposer knows how far it got, but not with what
    | PrevoteWithoutBlobs
    | CommitWithoutBlobs

  // The liar needs no state. It has signed everything, so two honest votes make a quorum.
  pure val HONEST = Set(0, 1, 2)
  pure val LIAR = 3
  pure val ROUNDS = 0.to(2)
  pure val BLOBS = Set("x", "y")

  // chain.Position: the steps of a round, in order. Parts take PART and PART + 1.
  pure val OPEN = 0
  pure val PART = 1
  pure val SEAL = 3
  pure val PREVOTE = 4
  pure val PRECOMMIT = 5
  pure def at(round: int, stage: int): int = 6 * round + stage

  // A header stands for its hash. A part's digest is a header of one blob and no round.
  type Header = { round: int, blobs: List[str] }
  type Statement = { signer: int, position: int, digest: Header }
  type Polka = { round: int, header: Header }
  pure val NIL: Header = { round: -1, blobs: [] }
  pure val NO_POLKA: Polka = { round: -1, header: NIL }
  pure def blobsOf(h: Header): Set[str] = h.blobs.foldl(Set(), (acc, b) => acc.union(Set(b)))

  // signer.record, as far as it is durable.
  type Record = { last: int, signed: Set[Statement], parts: List[str], lock: Polka }
  type Validator = {
    record: Record,
    staged: Set[str], // durable in the store
    hold: Set[str],   // in memory
    committed: Header,
  }

  var flaw: Flaw
  var first: int // the proposer of round 0
  var nodes: int -> Validator
  var sent: Set[Statement]
  var seen: Set[str] // what has happened, for the invariants and witnesses

  def proposer(round: int): int = (first + round) % 4
  def roundOf(n: Validator): int = (n.record.last + 1) / 6
  def holds(n: Validator, h: Header): bool = blobsOf(h).subseteq(n.hold.union(n.staged))

  def quorums(stage: int): Set[Polka] =
    val votes = sent.filter(s => s.position % 6 == stage and s.digest != NIL)
    votes
      .filter(s => votes.exists(t => t.signer != s.signer and t.position == s.position and t.digest == s.digest))
      .map(s => { round: s.position / 6, header: s.digest })

  def polkasBefore(round: int): Set[Polka] = quorums(PREVOTE).filter(p => p.round < round)

  // stream.fits: a seal is of its own round, or comes with an earlier polka. That
  // polka is not signed, so any that exists may come with it.
  def proposals(round: int): Set[Polka] =
    val old = polkasBefore(round)
    if (proposer(round) == LIAR)
      old.union(BLOBS.map(b => { round: -1, header: { round: round, blobs: [b] } }))
    else
      sent.filter(s => s.position == at(round, SEAL)).map(s =>
        if (s.digest.round == round) Set({ round: -1, header: s.digest }) else old.filter(p => p.header == s.digest)
      ).flatten()

  def restarted(n: Validator): Validator = {
    ...n,
    hold: Set(),
    record: {
      ...n.record,
      lock: if (flaw == LockNotLogged) NO_POLKA else n.record.lock,
      parts: if (flaw == PartsNotLogged) [] else n.record.parts,
    },
  }

  action become(v: int, n: Validator, out: Set[Statement], events: Set[str]): bool = all {
    nodes' = nodes.set(v, n),
    sent' = sent.union(out),
    seen' = seen.union(events),
    flaw' = flaw,
    first' = first,
  }

  // Signer.sign and save, then validator.publish. The blobs come first, then the
  // log, then the network. `done` is how many of the last two the power allows.
  action sign(v: int, stage: int, digest: Header, durable: Set[str], change: Record => Record, events: Set[str]): bool =
    val n = nodes.get(v)
    val s = { signer: v, position: at(roundOf(n), stage), digest: digest }
    val old = if (n.record.last / 6 == roundOf(n)) n.record else { ...n.record, signed: Set(), parts: [] }
    val record = change({ ...old, last: s.position, signed: old.signed.union(Set(s)) })
    nondet done = 0.to(19).oneOf()
    val synced = done >= (if (flaw == SendBeforeSync) 2 else 1)
    val left = done >= (if (flaw == SendBeforeSync) 1 else 2)
    val after = { ...n, staged: n.staged.union(durable), record: if (synced) record else n.record }
    all {
      s.position > n.record.last,
      become(v, if (done < 2) restarted(after) else after, if (left) Set(s) else Set(), if (left) events else Set()),
    }

  action signPlain(v: int, stage: int, digest: Header, events: Set[str]): bool =
    sign(v, stage, digest, Set(), r => r, events)

  // validator.propose. Any polka whose blobs are held may be the latest that it knows.
  action propose(v: int): bool =
    val n = nodes.get(v)
    val round = roundOf(n)
    val valid = polkasBefore(round).filter(p => n.holds(p.header))
    val slot = max(PART, n.record.last - at(round, OPEN) + 1)
    val unnamed = n.hold.exclude(blobsOf({ round: round, blobs: n.record.parts }))
    all {
      proposer(round) == v,
      if (n.record.last < at(round, OPEN)) signPlain(v, OPEN, NIL, Set())
      else any {
        all {
          valid != Set(),
          nondet p = valid.oneOf()
          sign(v, SEAL, p.header, blobsOf(p.header), r => r, Set("reproposed")),
        },
        all {
          slot < SEAL and unnamed != Set(),
          nondet b = unnamed.oneOf()
          sign(v, slot, { round: -1, blobs: [b] }, Set(b), r => { ...r, parts: r.parts.append(b) }, Set()),
        },
        signPlain(v, SEAL, { round: round, blobs: n.record.parts }, Set()),
      },
    }

  pure def max(a: int, b: int): int = if (a > b) a else b

  // validator.judge and Machine.prevoteProposal.
  action prevote(v: int): bool =
    val n = nodes.get(v)
    val lock = n.record.lock
    val held = proposals(roundOf(n)).filter(p => n.holds(p.header) or flaw == PrevoteWithoutBlobs)
    all {
      held != Set(),
      nondet p = held.oneOf()
      if (lock.round <= p.round or lock.header == p.header)
        signPlain(v, PREVOTE, p.header, if (n.holds(p.header)) Set() else Set("blind prevote"))
      else
        signPlain(v, PREVOTE, NIL, Set("lock refused a block")),
    }

  // validator.lock: the precommit and its lock are one write.
  action precommit(v: int): bool =
    val n = nodes.get(v)
    val held = quorums(PREVOTE).filter(p => p.round == roundOf(n) and n.holds(p.header))
    all {
      held != Set(),
      nondet p = held.oneOf()
      val durable = if (flaw == PrecommitFromMemory) Set() else blobsOf(p.header)
      sign(v, PRECOMMIT, p.header, durable, r => { ...r, lock: p }, Set()),
    }

  action timeOut(v: int): bool =
    signPlain(v, if (nodes.get(v).record.last % 6 == PREVOTE) PRECOMMIT else PREVOTE, NIL, Set())

  // Replica.commit, for a certificate from any round and any source.
  action commit(v: int): bool =
    val n = nodes.get(v)
    val held = quorums(PRECOMMIT).filter(c => n.holds(c.header) or flaw == CommitWithoutBlobs)
    all {
      held != Set(),
      nondet c = held.oneOf()
      val staged = blobsOf(c.header).intersect(n.hold.union(n.staged))
      become(v, { ...n, committed: c.header, staged: staged }, Set(), Set()),
    }

  // Blobs come and go by hash, whatever the streams say.
  action carry(v: int): bool =
    nondet hold = BLOBS.powerset().oneOf()
    become(v, { ...nodes.get(v), hold: hold }, Set(), Set())

  // Replica.moveToRound, keeping the least that it may.
  action unstage(v: int): bool =
    val n = nodes.get(v)
    val locked = if (flaw == UnstageLockedBlobs) Set() else blobsOf(n.record.lock.header)
    val keep = locked.union(blobsOf({ round: -1, blobs: n.record.parts }))
    become(v, { ...n, staged: n.staged.intersect(keep) }, Set(), Set())

  // validator.enter after a power cut: what was signed in the last round is sent again.
  action restart(v: int): bool =
    val n = nodes.get(v)
    val late = n.record.signed.exclude(sent).exists(s => s.position % 6 <= SEAL)
    become(v, restarted(n), n.record.signed, if (late) Set("stream resumed") else Set())

  action start(f: Flaw): bool =
    nondet p = 0.to(3).oneOf()
    val record = { last: -1, signed: Set(), parts: [], lock: NO_POLKA }
    all {
      flaw' = f,
      first' = p,
      nodes' = HONEST.mapBy(_ => { record: record, staged: Set(), hold: BLOBS, committed: NIL }),
      sent' = Set(),
      seen' = Set(),
    }

  // The die only makes it likely that a random run gets somewhere.
  action step =
    nondet v = HONEST.oneOf()
    nondet die = 1.to(20).oneOf()
    val n = nodes.get(v)
    val voting = n.committed == NIL and ROUNDS.contains(roundOf(n))
    val mayPropose = proposer(roundOf(n)) == v and n.record.last < at(roundOf(n), SEAL)
    if (die == 1) restart(v)
    else if (die == 2 and n.committed == NIL) any { unstage(v), commit(v) }
    else if (die == 3 and voting) timeOut(v)
    else if (die <= 5 or not(voting)) carry(v)
    else if (mayPropose) propose(v)
    else any { prevote(v), precommit(v), carry(v) }

  // Promise 1, for certificates, and so for anyone who commits by one.
  val agreement = quorums(PRECOMMIT).map(c => c.header).size() <= 1

  // Promise 2.
  val commitsAreWhole = HONEST.forall(v => blobsOf(nodes.get(v).committed).subseteq(nodes.get(v).staged))

  // Promise 4.
  val signsOnce = sent.map(s => (s.signer, s.position)).size() == sent.size()

  val prevotesAreInformed = not(seen.contains("blind prevote"))

  // A certified block survives a power cut everywhere, on f + 1 honest disks.
  val certifiedIsDurable = quorums(PRECOMMIT).forall(c =>
    HONEST.filter(v => blobsOf(c.header).subseteq(nodes.get(v).staged)).size() >= 2)

  // A fresh seal lists the parts that were streamed, across any restarts.
  val sealsMatchParts = sent.filter(s => s.position == at(s.digest.round, SEAL)).forall(seal =>
    PART.to(SEAL - 1).forall(stage =>
      sent.filter(s => s.position == at(seal.digest.round, stage)).forall(part =>
        stage - PART < seal.digest.blobs.length() and seal.digest.blobs[stage - PART] == part.digest.blobs[0])))

  val safe = and { agreement, commitsAreWhole, signsOnce, prevotesAreInformed, certifiedIsDurable, sealsMatchParts }

  // Witnesses: states that the runs must reach.
  val streamResumed = seen.contains("stream resumed")
  val reproposed = seen.contains("reproposed")
  val lockRefusedABlock = seen.contains("lock refused a block")
  val splitLocks = HONEST.map(v => nodes.get(v).record.lock.header).exclude(Set(NIL)).size() > 1
  val committedBlobs = HONEST.exists(v => nodes.get(v).committed.blobs != [])
  val certifiedInALaterRound = quorums(PRECOMMIT).exists(c => c.round > c.header.round)
}
