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
