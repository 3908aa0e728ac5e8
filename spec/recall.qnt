// Many heights: the handshake of a validator whose disk may be old, empty or damaged, and its floor.
//
// Seven validators, so f = 2: ours, one liar and five honest peers. Consensus is
// cut down to one vote a height, which a validator casts only just above its tip.
module recall {
  type Flaw =
    | None
    | FloorOneLower  // T + 1 in place of T + 2
    | FloorNotLogged // a restart forgets the floor
    | TooFewAnswers  // f + 1 in place of a quorum
    | NoNonce        // an answer to an earlier handshake counts

  pure val PEERS = 1.to(5)
  pure val LIAR = 6
  pure val QUORUM = 5

  pure def max(a: int, b: int): int = if (a > b) a else b

  // The store's tip, and the signer's record. Height 0 stands for none.
  type Disk = { tip: int, last: int, floor: int, damaged: bool }
  pure val EMPTY: Disk = { tip: 0, last: 0, floor: 0, damaged: false }

  // What a peer knows, which is also its wire.Recollection: its tip, and our latest vote.
  type Memory = { tip: int, own: int }
  pure val NOTHING: Memory = { tip: 0, own: 0 }

  // What really happened. The validator cannot see this.
  type Truth = {
    signed: Set[int],
    twice: Set[int],
    forgotten: Set[int], // lost with a disk since the last handshake that ended
    knew: Set[int],      // the peers that held one of those when this handshake began
    excused: Set[int],   // forgotten, and nobody who knew was in the quorum
    lostADisk: bool,
  }

  type State = {
    flaw: Flaw,
    disk: Disk,
    backup: Disk,
    peers: int -> Memory,
    stale: int -> Memory, // their previous answers, which the network may replay
    answered: Set[int],   // signer.Recall
    heard: Memory,        // the highest of each field in the answers
    voting: bool,
    truth: Truth,
  }

  var s: State

  // The liar votes for everything, and each peer at once above its tip.
  def certified(height: int): bool =
    val ours = if (s.truth.signed.contains(height)) 1 else 0
    PEERS.filter(p => s.peers.get(p).tip >= height - 1).size() + 1 + ours >= QUORUM

  action peerCommits(p: int): bool =
    val m = s.peers.get(p)
    all { certified(m.tip + 1), s' = { ...s, peers: s.peers.set(p, { ...m, tip: m.tip + 1 }) } }

  // Signer.Witness, as far as it is durable. Any vote may arrive, or none.
  action peerWitnesses(p: int): bool =
    val m = s.peers.get(p)
    val news = s.truth.signed.filter(height => height > m.own)
    all {
      news != Set(),
      nondet height = news.oneOf()
      s' = { ...s, peers: s.peers.set(p, { ...m, own: height }) },
    }

  // By consensus or by sync.
  action commit = all { certified(s.disk.tip + 1), s' = { ...s, disk: { ...s.disk, tip: s.disk.tip + 1 } } }

  // Signer.Allows.
  action vote =
    val height = s.disk.tip + 1
    val t = s.truth
    all {
      s.voting and height > s.disk.floor and height > s.disk.last,
      s' = {
        ...s,
        disk: { ...s.disk, last: height },
        truth: { ...t, signed: t.signed.union(Set(height)), twice: t.twice.union(t.signed.intersect(Set(height))) },
      },
    }

  def restarted(disk: Disk, truth: Truth): State = {
    ...s,
    disk: if (s.flaw == FloorNotLogged) { ...disk, floor: 0 } else disk,
    answered: Set(),
    heard: NOTHING,
    voting: false,
    truth: { ...truth, knew: PEERS.filter(p => truth.forgotten.contains(s.peers.get(p).own)) },
  }

  action restart = s' = restarted(s.disk, s.truth)

  action takeBackup = s' = { ...s, backup: s.disk }

  action loseDisk =
    nondet disk = Set(EMPTY, s.backup, { ...s.backup, tip: s.disk.tip, damaged: true }).oneOf()
    val forgotten = s.truth.signed.filter(height => height > max(disk.last, disk.floor))
    s' = restarted(disk, { ...s.truth, forgotten: forgotten, lostADisk: true })

  // Recall.Add. The liar cannot forge a vote or a certificate, so its worst answer is nothing.
  action answer(p: int): bool =
    val fresh = if (p == LIAR) NOTHING else s.peers.get(p)
    nondet m = (if (s.flaw == NoNonce) Set(fresh, s.stale.get(p)) else Set(fresh)).oneOf()
    s' = {
      ...s,
      answered: s.answered.union(Set(p)),
      heard: { tip: max(s.heard.tip, m.tip), own: max(s.heard.own, m.own) },
      stale: s.stale.set(p, m),
    }

  val complete = 1 + s.answered.size() >= (if (s.flaw == TooFewAnswers) QUORUM - 2 else QUORUM)

  // validator.settleRecall, with Recall.Lost and Recall.Floor.
  action settle =
    val d = s.disk
    val t = s.truth
    val lost = d.damaged or s.heard.own > max(d.last, d.floor)
    val floor = max(max(s.heard.tip, d.tip) + (if (s.flaw == FloorOneLower) 1 else 2), s.heard.own)
    val undetectable = not(d.damaged) and s.answered.intersect(t.knew) == Set()
    s' = {
      ...s,
      disk: if (lost) { ...d, floor: max(d.floor, floor), damaged: false } else d,
      voting: true,
      truth: { ...t, forgotten: Set(), excused: if (undetectable) t.excused.union(t.forgotten) else t.excused },
    }

  action start(f: Flaw): bool = s' = {
    flaw: f,
    disk: EMPTY,
    backup: EMPTY,
    peers: PEERS.mapBy(_ => NOTHING),
    stale: PEERS.union(Set(LIAR)).mapBy(_ => NOTHING),
    answered: Set(),
    heard: NOTHING,
    voting: false,
    truth: { signed: Set(), twice: Set(), forgotten: Set(), knew: Set(), excused: Set(), lostADisk: false },
  }

  // The die only makes it likely that a random run gets somewhere.
  action step =
    nondet die = 1.to(20).oneOf()
    nondet p = PEERS.oneOf()
    if (die <= 2) any { loseDisk, restart }
    else if (die <= 8) any { peerCommits(p), peerWitnesses(p), takeBackup }
    else if (s.voting) any { vote, commit, peerCommits(p), takeBackup }
    else if (complete) settle
    else
      nondet q = PEERS.union(Set(LIAR)).exclude(s.answered).oneOf()
      answer(q)

  // Promise 4, with the one exception that docs/promises.md names.
  val signsOnce = s.truth.twice.subseteq(s.truth.excused)

  // A new network, a late starter and a plain restart are never held back.
  val noFloorWithoutLoss = s.disk.floor == 0 or s.truth.lostADisk

  val safe = signsOnce and noFloorWithoutLoss

  // Witnesses: states that the runs must reach.
  val votedAboveAFloor = s.disk.floor > 0 and s.disk.last > s.disk.floor
  val floorWasJustEnough = s.truth.signed.contains(s.disk.floor) and s.heard.own < s.disk.floor and s.disk.last < s.disk.floor
  val undetectableLoss = s.truth.twice != Set()
}
