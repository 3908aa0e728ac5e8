# Lying stand-ins displaced an honest contact

- **Bug:** 294
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 218
- **Tests:** `TestPostsAreNotLeftToStandInsAlone`

**How it showed.** Liars that drop posts held 92 of the validators' 96 places. Late followers had one honest follower among their contacts. After that one had paused for 2 s, their posts took up to 30 s, and before the fix of bug 218 at most 2.3 s.

**Cause.** A contact that is late falls out of favour for 30 s, so three stand-ins that had never carried a post ranked above it. Posts went to the standbys alone.

**Fix.** When stand-ins displace the last contact among the standbys, the follower keeps its session, as a *reserve*. While no standby is a contact, each post also goes to the reserve and to the upstream.
Contacts were not simply put first: three lying ones always have room, and would hold all the places for good.

**Cost.** A late follower sends each post up to five times and not three, and may hold one more session. If its upstream and all its stand-ins drop posts and no contact answers, it still has to try one stand-in after another, every 5 s.
