# A receipt that had run out settled a post

- **Bug:** 163
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestNoReceiptThatHadRunOutSettlesAPost`

**How it showed.** With a short retention, bytes were posted again 15 s after they had expired. One liar of three answered with their old receipt and posted nothing. `barge post` exited with 0, and `barge get` with 4.

**Cause.** The client takes a receipt from the last retry window, and allowed a minute more. If the retention is no longer than that window, the minute lay after the receipt's end.

**Fix.** It takes no receipt that had ended when the call began, give or take the clock bound. It asks the next node.

**Cost.** On such a chain a client's clock may be ahead by the retention, and no longer by a minute more. A repeat whose receipt has run out during an outage waits for the chain.
