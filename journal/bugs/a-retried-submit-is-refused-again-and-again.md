# With a short retention, a `blob.Submit` that was cut off is refused again and again

- **Bug:** 3127
- **State:** open
- **Found by:** a model that used the system by its documents
- **Tests:** `TestASubmitThatWasCutOffSucceedsWhenItIsRepeatedLate`

**How it shows.** A Submit of 4 MB was cut off after some pieces, and retried from over half a retention later. With a retention of 20 s, all 44 tries in 80 s were told to submit again. By reading, it needs a retention of under two hours.

**Cause.** A retry reuses pieces for a whole retry window, but readers accept only half the retention. Each piece is probably renewed one window after its own commit, so the distance stays.

**Suggested fix, untried.** When the pieces are too far apart, cut the pack anew with another mask.
