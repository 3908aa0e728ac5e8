# A replayed seal stopped the chain

- **Bug:** 21
- **State:** fixed
- **Found by:** an independent review of voting and recovery
- **Tests:** `TestASealsCertificateIsCheckedOnlyIfTheSealIsKept`, `TestEveryFrameOfAStreamPaysForASignature`

**How it showed.** A liar sealed a header for a far round of its own, with the parent's commit attached, and anybody sent it again and again. Each copy cost about 40 signature checks and was charged for none. With 39 senders of 120 no post was saved for 55 s.

**Cause.** The seal was verified in full and only then dropped, because its round was not kept, so every copy was new. A seal that conflicted with the one that was held was verified in full as well. The budgets priced no signature in a stream.

**Fix.** A seal's certificate is checked only if the seal is then kept. Of a conflicting message only the statement is checked. Every open, part and seal pays for one signature. The simulator still charges for a signature only the first time that a process meets it, so it would not see a repeat of this.

**Cost.** A stream's frame costs its sender 75 µs more of its budget, and each round allows for that. A seal for a round more than two ahead no longer shows how far its signer has come; its open still does.
