# Followers vouched for each other

- **Bug:** 239
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 50](slow-chain-sent-clients-away.md)
- **Tests:** `TestFollowersThatHaveJoinedEachOtherDoNotVouchForEachOther`

**How it showed.** In a scripted test two followers climbed to each other at once, and fetched a block before their next heartbeat. When the validators were then lost, their 503 took 19.5 s, with no liar. Rings of three and four do the same.

**Cause.** A follower takes its last upstream's word that a quorum is heard, unless it finds itself in that one's lineage. But a node that has just fetched a block states no lineage, and in a ring none does again.

**Fix.** The ring is found in the word itself, and not in who feeds whom. A follower that has no validator's word names in its heartbeats the followers through which it has one, and sends a heartbeat when that changes. One that is named there forgets its upstream.
To take no word from an upstream that is not fed would have needed no new field, but on a slow chain many are not, which is bug 50.

**Cost.** One more field in a heartbeat, in protocol `/barge/3`. It is empty while a follower hears a validator that is not cut off.
