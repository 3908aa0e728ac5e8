# A false length in a header allocated 128 kB

- **Bug:** 13205
- **State:** fixed
- **Found by:** a model that tested the guards against bad input
- **Tests:** `TestABriefWithAFalseLengthAllocatesLittle`

**How it showed.** `FuzzDecode` failed within 10 s: a seal of 1.3 kB made the decoder allocate 118 kB.

**Cause.** A reader that has failed returns as many zeros as were asked for, and the length of a brief header's skips has 16 bits.

**Fix.** That length is cut to one more than is left, as that of a part is. Every other stated length has 8 bits, or is cut already. The same bytes decode as before.

**Cost.** None.
