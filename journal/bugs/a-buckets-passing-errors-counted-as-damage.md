# A bucket's passing errors counted as damage

- **Bug:** 7140
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAServersErrorsAreDamageOnlyIfTheyLast`, `TestAThrottledGetSaysNothingOfItsObject`

**How it showed.** A bucket answered 500 twice for a sound object. The proxy logged damage, counted it and reported a gap. Nothing was lost.

**Cause.** Some servers answer 500 for a damaged object, so that status was judged like a bad sector. Others answer it in bursts for no fault of the object.

**Fix.** A 500 counts as damage only once every read of the object has had it for 30 s. Until then the height stays unchecked.

**Cost.** An object that always gets 500 is replaced about half a minute later. If it holds headers, reads of its segment need the nodes for that long.
