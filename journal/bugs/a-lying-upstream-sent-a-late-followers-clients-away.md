# A lying upstream sent a late follower's clients away for good

- **Bug:** 293
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 218
- **Tests:** `TestAnUpstreamThatAloneSaysThatItIsCutOffIsLeft`, `TestAStandInThatIsCutOffFallsOutOfFavour`

**How it showed.** Of the 96 followers of three full validators, 12 fed blocks well and said that they were cut off. Of 24 later followers, 3 to 6 answered every post with 503 on a healthy chain, to the end of the run.

**Cause.** A follower that no validator has room for has one source, its upstream. It left that only for missing blocks.

**Fix.** A follower adds up the time in which it turns posts away for lack of a quorum while another standby says, without wavering, that it hears one. At 1.5 s it shuns its upstream.
A stand-in that says that it is cut off falls out of favour, so that liars do not keep those places either.
Stand-ins were not made sources: a word that can come by several ways needs another search for rings, and a mistake there would put off a 503 that is due.

**Cost.** Each such liar that a late follower joins still gets it 1.5 s of 503, and the time of a search: that is [bug 447](a-lying-upstream-causes-a-moment-of-503.md). In an outage a late follower replaces a stand-in every 5 s, and a lying standby can make it leave an honest upstream.
After outages of 10 to 24 s on a busy machine, the last of 24 late followers took posts again up to a second later than before.
