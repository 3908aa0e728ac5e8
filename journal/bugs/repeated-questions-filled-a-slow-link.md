# A validator's repeated questions filled its slow link with answers

- **Bug:** 321
- **State:** fixed
- **Found by:** a run of the simulator on fresh seeds
- **Tests:** `TestAValidatorThatStaysSilentIsAskedLessAndLessOften`

**How it showed.** In seed 41006936 one of 120 validators came back with an empty disk while links were short of bandwidth. It was sent 2.2 MB of answers in four seconds, which broke the bound on work.

**Cause.** It asked everybody who had not answered again twice a second. The answers were only late, and each has a whole certificate, so every repeat made the others later.

**Fix.** The pause doubles for a validator that stays silent, up to 4 s. An answer or a new session ends that.

**Cost.** If a peer drops the question several times, as it does beyond its budget, its answer comes up to 3.5 s later.
