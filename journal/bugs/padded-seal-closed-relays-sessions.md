# A liar's padded seal made honest relays close their own sessions

- **Bug:** 77
- **State:** fixed
- **Found by:** independent reviews of the transport and of suspected faults, by reading
- **Tests:** `TestTheVerdictOnRowsAndSkipBits`

**How it showed.** It was not run. With `max_blobs` 255 a seal could have over 2 MB, and an urgent outbox holds 1 MiB.

**Cause.** The wire allowed every post of a seal to sign a whole block.

**Fix.** The decoder refuses a seal whose posts have signed more than `wire.SealedBlobs`, so the largest has under 256 KiB.

**Cost.** Protocol.
