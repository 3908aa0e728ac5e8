# Needless retransmissions moved sessions to BBR for good

- **Bug:** 13000
- **State:** fixed
- **Found by:** a model that read two validators' sockets in a run of 520 nodes at 60 MB/s
- **Tests:** `TestAPacketThatWasSentAgainNeedlesslyIsNoLoss`

**How it showed.** Within a minute, 68 of 130 sessions of a validator on a busy host used BBR, and 3 of 129 on a quiet one. In 69 of them no packet had been lost. BBR paces a shard slowly, and cuts the window to four packets for a moment in every ten seconds.

**Cause.** A long link moved to BBR once it had a backlog and TCP had sent a packet again. A machine that is descheduled causes both: its probes time out, and its outboxes fill.

**Fix.** A packet that the peer reports as a duplicate is no loss. On a long link a repeated packet counts only after two round trips, by when the peer has said so.

**Cost.** A link that does lose packets moves to BBR one look later: 0.2 to 0.5 s. The fix has not been run among many machines.

**Wrong guess.** The first fix only subtracted the duplicates. But a node with a backlog looks five times a second, before a far peer's word can be back.
