// Package consensus decides one height by the Tendermint algorithm of
// arXiv 1807.04938. It answers one question: given these votes, what next?
//
// A [Machine] has no I/O, clock or goroutine. Tell it what has been verified,
// then call [Machine.Next] until it has nothing more to say. The rules are in
// rules.go, beside the paper's line numbers.
//
// The paper assumes gossip: what one honest validator receives, all soon do. We
// send each statement directly instead, and two additions do gossip's work.
// Validators sign an open when they enter a round, and the wait for a proposal
// runs only once a quorum has, so nobody gives up on a round that others have
// yet to reach. And each reports its lock to the round's proposer, which
// replaces the paper's validValue.
//
// # Departures from the paper
//
// None of these relaxes when a validator may prevote, lock or decide, so the paper's proof of agreement holds.
//
//  1. A proposal is a stream: an open, a part for each row, and a seal with the header. So the bytes travel ahead of the votes.
//  2. A vote for a block also needs every row to be durable. A commit must survive a power cut of all machines, and a
//     polka's signers must be able to serve its blobs. trust.go has an exception for prevotes, which no chain uses yet.
//  3. Statements go directly to every validator, and lost ones are requested. Gossip costs many times the messages.
//  4. The wait for a proposal runs from a quorum of opens. The proposer's own counts only once it has sealed or voted. In
//     round 0, the others sign one only if the proposer is late.
//  5. Each validator reports its lock to the proposer of every later round, who proposes the latest one whose blobs it can get.
//     It need not wait for reports if every round so far had a quorum of nil prevotes, or if it holds the last round's polka.
//  6. The seal of a block that is proposed again signs the polka's round, and carries the polka. So equivocating prevotes cannot hide it.
//  7. A step ends once a third of the power has voted against the leading block, or has passed, since that block can no
//     longer get a quorum. A validator that gives up without a proposal sends both nil votes at once.
//  8. A validator that sees a polka before it has prevoted prevotes for that block, and then precommits. Others may need its
//     prevote to see the polka.
//  9. A validator that is seen past a step counts towards the quorum that starts that step's wait. One that has restarted
//     cannot send its older votes again.
//  10. A third of the power in any later rounds moves a validator to the lowest of them. One honest validator has come that far.
//  11. Only the votes of the four rounds before and the one after are kept, and otherwise each validator's latest statement.
//     That bounds the memory. A commit that is missed in this way is fetched.
//
// # Timeouts
//
// Δ is the assumed delay of a message, S the time for one hop of a block's shards, and P the time to pull a missing row.
// Package timing defines them, and Δ and P grow with the round.
//
//	waiting for                 lasts                           from
//	the proposer's open         2Δ, or 6Δ if it is a height     a quorum of opens
//	                            behind
//	reports, by the proposer    2Δ, and 3Δ for a lock's blobs   a quorum of opens
//	the seal                    2Δ + P                          when the block is due
//	the seal of a later round   at least 8Δ                     a quorum of opens
//	the blobs                   B = 2Δ + 2S + P                 the seal
//	agreeing prevotes           B + Δ                           the seal
//	agreeing precommits         B + 2Δ                          the seal
//
// # Progress
//
// Call the network timely if the honest validators run and are connected, their messages take at most Δ, their clocks are
// within the bound, and their links carry a block's shards within B and a lock's blobs within 3Δ. These limits grow with
// the round, so any network with bounded delays becomes timely. Then any round after the first with an honest proposer decides:
//
//  1. Every round ends. Rule 10 brings the honest validators into one round, or those behind count the others by rule 9.
//     So each of their waits starts.
//  2. Nobody gives up early. Let t be when an honest validator first sees a quorum of opens. A third of the power has then
//     entered the round, so all honest validators have by t + Δ, and each has seen such a quorum by t + 2Δ.
//  3. The proposer learns every honest lock. It waits 2Δ for the reports, and 3Δ for the blobs, which a polka's honest signers
//     keep. So it proposes a polka that is as late as every honest lock, or a fresh block. Its seal arrives by t + 8Δ.
//  4. Every honest validator prevotes for it. No lock forbids that, and the honest validators' shards bring the blobs within B.
//  5. Every honest validator precommits, since all honest prevotes arrive within B + Δ of the seal.
//
// So a height takes at most two honest proposers' rounds: one that was under way or was round 0, and the next. Round 0 can fail
// because it omits the opens, so Byzantine validators can make others late by hiding the last commit. These cases cost more:
//
//   - A validator that has just started can cost the first two rounds, while it times the header's uptime.
//   - One that is recovering a lock can cost the rounds that pass while it asks for the blobs.
//   - At the two heights after a validator has started, Byzantine validators can cause one skip of rounds, and then end four more.
//   - A lock of many rows can take more than one round to pull, if few of its honest signers are left.
package consensus
