# A testimony from before an order confirmed a receipt after it

- **Bug:** 417
- **State:** fixed
- **Found by:** a tester of the clients, with real processes
- **Tests:** `TestAReceiptThatIsHeldBackUntilAnOrderConfirmsNothing`

**How it showed.** A liar withheld a true receipt until the operator had given its block up, and then replayed it to the same call. `barge post` exited with 0, 21 to 27 s after all nodes had stopped, and a live validator said 404.

**Cause.** The ten seconds for which [a testimony](a-given-up-block-confirmed-a-post.md) is good counted back from the start of the call, so one served for as long as the call retried.

**Fix.** They count back from the moment at which the receipt is believed. That is checked before its block is fetched and again after, since a liar can hold that back too. If the era has changed in between, the receipt is confirmed anew. Lookups of receipts go the same way.

**Cost.** A lone post that has waited over 10 s needs a second testimony, which takes a round trip to the validators. If that trip takes over 10 s at all of a client's nodes, no testimony is young enough and its posts end as pending ([bug 438](a-testimony-that-takes-over-ten-seconds-confirms-nothing.md)). [Bug 372](a-slow-inquiry-leaves-a-saved-post-pending.md) had raised that bound to 29 s.
