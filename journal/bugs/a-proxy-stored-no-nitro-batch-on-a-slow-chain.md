# A proxy stored no Nitro batch on a slow chain

- **Bug:** 13307
- **State:** fixed
- **Found by:** a model that tested the clients and connectors, with real processes
- **Tests:** `TestNitroGetsItsPointerThoughAQuorumsWordIsSlow`

**How it showed.** Each fsync of the validators took 2 s. A proxy committed a Nitro batch without a scope, and refused its pointer 20 times in 150 s.

**Cause.** To rule the declaration out it needs a testimony or the nodes' denial, and gave both up 4 s after the post. Each try began anew.

**Fix.** The testimony gets as long as a post does.

**Cost.** If the nodes die just after the commit, the refusal comes after 30 s and not 4.
