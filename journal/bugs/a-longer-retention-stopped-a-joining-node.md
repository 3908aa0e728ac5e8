# A joining node exited when it learned of a longer retention

- **Bug:** 11106
- **State:** fixed
- **Found by:** a model's checker of clients' records, in one run
- **Tests:** `TestANewNodeFetchesMoreHeadersIfItLearnsOfALongerRetryWindow`

**How it showed.** A wiped follower ended with `cannot take block 27796 as a base: it needs header 23634`.

**Cause.** A base needs the headers of the retry window, which a charter can lengthen. The node had ended its descent before it learned that charter, and took the store's refusal for a failure.

**Fix.** That refusal has an error of its own. The node then descends again, and passes over the headers that it has.
