# A payload that waited through an order got the receipt of a false manifest

- **Bug:** 416
- **State:** fixed
- **Found by:** a tester of the promises and a tester of the clients, each with real processes
- **Tests:** `TestAPayloadThatWaitsThroughAnOrderIsPostedAgain`

**How it showed.** `barge post` was halfway through 4 MiB when all nodes died, and the operator gave blocks up. It exited with 0 and a receipt from the new branch. Every node then said 404, since 12 of the 32 pieces were on no chain. All nodes were honest.

**Cause.** Each batch was confirmed alone, in the era of its time. The manifest was built from all their receipts, and nothing compared those eras.

**Fix.** A post notes the era in which it was confirmed. If those of a payload differ, it is posted again: pieces that were kept get their old receipts, and the others new ones. A node that posts a payload for a caller needs no such rule, since it is stopped for an order.

**Cost.** Such a payload is uploaded twice, and its first manifest takes a slot.
