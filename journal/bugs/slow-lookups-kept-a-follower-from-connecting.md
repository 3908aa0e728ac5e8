# Slow lookups kept a follower from connecting

- **Bug:** 98
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestFollowersConnectAndAreFedThoughEveryLookupIsSlow`

**How it showed.** The first of two name servers was down, so each lookup took 5 s. A follower with 20 contacts had no peer after a minute.

**Cause.** It gave up a call after 3 s, which ended the lookup, and began again with the next contact.

**Fix.** While no standby answers, the oldest call may take 30 s. Once a call has been slow, later ones get as much longer, also those to a possible upstream.

**Cost.** After a slow call, a contact that is down is given up later, until a call is quick again. A follower whose lookups turn slow learns that only once it has lost all its standbys.
