# Joining a header file to one that was cut short mended nothing

- **Bug:** 4207
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestASegmentThatIsJoinedToOneCutShortIsWhole`

**How it showed.** After the guide's repair with `cat`, five of five frames still got 503.

**Cause.** The length of the torn record swallowed the start of the sound file, and the decoder never found its place again.

**Fix.** The decoder looks for records at every offset. All that it finds must be proved anyway.

**Cost.** One more pass over each segment that is read.
