# Sparing relays, and borrowing shards

## The problem

[The dial](dealing.md#the-dial) had the proposer keep 34 of 119 shards until somebody was short. Played on a wide chain, the adversary's mute relays cost an honest proposer its round with that ([bug 840](bugs/mute-relays-cost-a-thin-row-its-round.md)).
And one slow link anywhere turned it off for everybody, so on full links it saved nothing.

## Options

| Option | Verdict |
|---|---|
| Report a shortage sooner | More false alarms, each of which costs every validator 0.43 copies for 8 heights or more. Not built |
| Send everything, and cancel once a row is whole | The word takes 70 ms, and a row 17 ms of a gigabit link. It also doubles the messages. Not built |
| One copy for each region, passed on inside it | Two relays lie on each path, so the honest ones no longer suffice. Not built |
| **Deal to all. Each receiver chooses its relays, and borrows what is late** | Chosen. No state is shared, a slow link costs only its own end, and the spare shards are one round trip away. The proposer sends 1.49 copies where the dial sent 1.06, and a validator keeps the shards of three blocks |

A lender passes on shards as it got them, so it codes nothing. It has not checked them, so the borrower does, and bans nobody for a false one.
Borrowing replaced the pulling of whole rows from a neighbour under a bare quorum, which needed that neighbour to have the row first.

**The first draft** had each validator listen to a fixed set of relays. A third of all connections would then carry only votes, and be cold when their end came to deal. So relays take turns by the row, and a validator names only those that are down or late.

**Two wrong guesses.** Borrowing for every row took 60 nodes on one core over the bound on work, so small rows are borrowed only under a bare quorum.
And "no shard for 125 ms" did not mean an idle link: with endless queues, validators asked for what was waiting in their own downlinks, and received 1.8 to 2.0 copies as shards. The host now tells how full the downlink is.

## With a bare quorum and 1% loss

`TestLostPacketsCostABareQuorumLittle`, 30 simulated validators, seeds 1 to 3.

| | Seal to decision, s | Mean wait |
|---|---|---|
| Whole rows from a neighbour that has prevoted | 1.32, 0.78, 0.71 | 4.23, 1.96, 1.66 |
| **Shards from any neighbour, once three quarters are here** | 0.65, 0.71, 0.69 | 1.81, 3.30, 1.75 |
| The same, once half are here | 0.78, 0.66, 0.62 | 2.36, 1.86, 1.56 |

That network is near its capacity, so the waits say little. [Bug 680](bugs/lost-shards-delay-a-bare-quorum.md) stays open: a shard that is lost on its first hop is missing everywhere.
Giving the dead relays' shards to live ones would mend that. It was not built, since it doubles what some relays send, beyond their budgets.

[full-links.md](full-links.md) has the figures for saturated links.
