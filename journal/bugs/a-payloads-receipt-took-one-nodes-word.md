# A payload's receipt was taken on one node's word

- **Bug:** 371
- **State:** fixed
- **Found by:** a second reading of the fix of [bug 311](a-given-up-block-confirmed-a-post.md)
- **Tests:** `TestNoBlockThatWasGivenUpConfirmsAPayloadsReceipt`, `TestNoNodeCanPassOffAnEarlierReceiptOfAPayloadAsTheNewest`

**How it showed.** In tests of the client, `PayloadReceipt`, which is behind `barge get --receipt`, gave a receipt in a block that had been given up, if its nodes lacked the order. And one liar of three passed off an earlier copy of a manifest as the last.

**Cause.** It shared the way of `GetPayload`, for which any copy will do, and so had neither the testimony nor the survey of `Receipt`.

**Fix.** Both lookups are now one function (`lastCopy` in `client/latest.go`).

The survey takes a 410 for consent if it names no later copy. For a payload it named an expired piece, or a copy in any namespace, which anybody can post. So the client tells the payload's namespace with `?namespace=`, and the 410 then names the last copy there.

No other call returns a receipt that it has looked up or posted for without a testimony. A change of the registry has a new salt, so no earlier block can hold it.
`GetAt`, `GetPayload` and `Follow` give the place of the bytes that they have read. They are reads, and so within what is left of bug 311.

**Cost.** As for a blob's receipt: an inquiry if the client has had no testimony for 10 s, and more than half of the nodes if the manifest is from before the retry window. One more parameter of a route.
