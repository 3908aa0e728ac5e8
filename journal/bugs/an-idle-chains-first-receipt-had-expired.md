# An idle chain's first receipt had expired

- **Bug:** 13110
- **State:** fixed
- **Found by:** a model that tested orders and restores
- **Tests:** `TestAnOutageOfAnIdleChainShortensReceiptsOnlyByItsOwnLength`

**How it showed.** A chain was launched 30 days after its genesis, and was down for two days before its first blob. That receipt's `expires_at` was 14 days ago, and not 16 days ahead. The blob was served.

**Cause.** Since the fix of [bug 7183](empty-blocks-fill-the-disks-in-a-pause.md), a doubt that has run out waits for a block with blobs. A new leap renewed it for a tenth of the retention, and kept its old date.

**Fix.** A leap that meets such a doubt starts from the parent's date, which a blob would have had. So receipts are dated as they are at version 3.

**Cost.** If wrong clocks on an idle chain are followed by a second leap, and both are then corrected, expiry pauses for the length of the first, as at version 3.
