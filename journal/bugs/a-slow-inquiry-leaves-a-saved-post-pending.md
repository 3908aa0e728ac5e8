# On a very slow network a saved post stays pending

- **Bug:** 372
- **State:** open
- **Found by:** an independent attack on the fix of [bugs 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) and 311, with real processes
- **Tests:** `TestAPostEndsThoughAnInquiryTakesLongerThanARead`
- **Known issue:** If a node needs more than 5 s for an inquiry (at a block a second), as with 1.3 s of delay each way on all links or 2.6 s on a follower's, it gives no testimony. While that holds for all of a client's nodes, its posts are saved but end as pending (`barge post` exits with 5), and it can look no receipt up. A plain HTTP post gets its receipt.

**How it showed.** With four validators, three followers and 2.6 s of delay each way on the followers' links, all nodes were live and `barge post` exited with 5 after 30 s. Before that fix it took 6.3 s. With 2 s of delay it still takes 5.2 s. No answer is wrong.

**Cause.** That fix has a receipt need a testimony. A post may wait 30 s at a node, but the route and the inquirer drop a nonce after `ReadPatience`, and each retry starts anew. It stays, since the bugs that it ended were wrong answers.

**Not tried.** Giving a testimony a post's patience: in `getTestimony`, in `Inquirer.Tend` at the node and at those that inquire for it, and in `Client.testify`.
That needs care in two places. Inquiries that stay open for longer have a follower doubt its peers for longer. And a liar could hold a testimony back, and so put the client's date off, by that patience instead of 11 s.
The test has a slow stand-in for the inquirer, so a fix needs one of the inquirer too.
