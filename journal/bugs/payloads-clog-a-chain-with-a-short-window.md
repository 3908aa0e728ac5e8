# Payloads clog a chain with a short retry window

- **Bug:** 1163
- **State:** open
- **Found by:** the simulator, in the longer storms of seeds 7000797, 7001117 and 7002897 at `eb700bd9`
- **Tests:** `TestABacklogOfPayloadsDrainsWithAShortWindow`

**How it shows.** Posts were still waiting 90 to 155 s after the storm, while blocks came at the full rate. All three chains had one blob a block, payloads, and a retry window of three to five intervals.

**Likely cause.** In a backlog a piece leaves the window before its manifest has a turn. Its client posts it again, which keeps up the backlog. We saw the same blobs posted again and again, and traced no further.
