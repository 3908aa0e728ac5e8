# A node that checked headers told Nitro to fall back

- **Bug:** 166
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestAChainThatIsSeenToGrowIsNotInAStall`

**How it showed.** A follower on an empty disk checked 600,000 headers for about 55 s. From 30 s on, a store with `fallback_after=30s` was told to fall back, although the chain was healthy.

**Cause.** Since [bug 12](nitro-fell-back-from-a-healthy-chain.md) a stall is the time in which the loop has run and committed nothing. A node commits nothing while it checks headers, however the chain does.

**Fix.** The count also begins anew whenever a certificate shows a higher block.

**Cost.** A node that sees the chain grow and cannot catch up never has Nitro fall back. It answers 503.
