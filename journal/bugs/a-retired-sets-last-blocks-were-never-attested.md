# The last blocks before a wholly new set were never attested

- **Bug:** 1102
- **State:** fixed
- **Found by:** a reading of the attestations against their design
- **Tests:** `TestTheLastBlocksBeforeAWhollyNewSetAreAttested`, `TestEveryBlockIsAttestedAcrossAWhollyNewSet`

**How it showed.** Sixteen validators were replaced, and each went on as a follower of another new one. Their last blocks got no attestation, also not on demand, so no blob in them could be proved on Ethereum.

**Cause.** Only validators collect, and only from their own peers. Signatures were passed on for a hand-over alone.

**Fix.** For any block whose charter has ended, the collector also asks the new validators, and each asks its retired peers and passes their signatures on.

**Cost.** Those are verified one by one, about 1 ms each. A quorum of the leavers must still run for a second or two after their last block.
