# At a validator with two broken links a saved post stays pending

- **Bug:** 373
- **State:** open
- **Found by:** an independent attack on the fix of [bugs 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) and 311, with real processes
- **Tests:** `TestAValidatorThatReachesAQuorumOnlyThroughAnotherIsConfirmed`
- **Known issue:** A validator that has no sessions with a quorum gives no testimony, although it is live and saves posts through the others. If a client has no other node, its posts are saved but end as pending (`barge post` exits with 5). Give the client three nodes.

**How it showed.** One of four validators lost its links to two others. It stayed live and saved posts, but `barge post` with that node alone exited with 5 at its timeout, and named no reason. Before that fix it succeeded. No answer is wrong.

**Cause.** That fix has a receipt need a testimony. A validator inquires only of those that it has sessions with, and takes only their own heads.

**Not tried.** Letting a validator whose inquiry is overdue ask as a follower does. An `Inquiry` would have to say which kind of answer it wants, and validators must not pass such questions on in circles.
