# With a short retention, a `blob.Submit` that was cut off is refused again and again

- **Bug:** 3127
- **State:** fixed
- **Found by:** a model that used the system by its documents
- **Tests:** `TestASubmitThatWasCutOffSucceedsWhenItIsRepeatedLate`

**How it showed.** A Submit of 4 MB was cut off after some pieces, and retried from over half a retention later. With a retention of 20 s, all 44 tries in 80 s were told to submit again. By reading, it needs a retention of under two hours.

**Cause.** A retry reuses pieces for a whole retry window, but readers accept only half the retention. Each piece is probably renewed one window after its own commit, so the distance stays.

**Fix.** A host remembers the last 256 packs that readers provably do not count. It pads a repeat of one with a zero byte, which readers ignore and which changes every piece.

**Cost.** One more hash of each large pack. After a restart, or at another host, the repeat is refused once more.
