# Refusing a blob on time

2027-01-08

## The problem

With right clocks, nodes served blobs for 4.4 hours past an 18-day window, and for every outage longer ([bug 157](bugs/blobs-outlive-their-window.md)). That was the price of never expiring one early ([bug 13](bugs/clock-jump-deleted-blobs-early.md)).

## What cannot be had

In one run every machine is off for five minutes. In another each is back at once, with a clock that is five minutes ahead. Headers, disks and clocks are the same in both, so every rule gives the same answers.
A refusal that is on time in the first is five minutes early in the second. `TestNoRuleIsOnTimeAfterABlackoutAndNeverEarlyAfterAJump` builds both runs. Late is the side to err on, since a 410 is final for a client.

The argument needs the machines to be off. A process that dies, a stall and a slow round all leave a monotonic clock running. An earlier entry missed that a node can use it for refusing, while deletion stays with the headers.

## The options

| Rule | Result |
|---|---|
| Refuse by the date, and serve again if the clocks are set back | Not built. It is bug 13 again for as long as the clocks are wrong |
| Answer 503 between the date and the deletion | Not built. Never false, but no clear refusal, and clients would retry for hours |
| Let headers count an outage that validators' monotonic clocks vouch for | Not built. A validator that has restarted must withhold its vote or trust the others, so an outage would cost a round more. And the margin stays |
| Move the store's own `earliest` sooner | Not built. Sync offers that height as the edge, and the asker must be able to prove it from headers |
| **The API hides blocks whose window this machine has seen pass** | Built |

A node notes its tip 256 times in a window, with its age. A block's window is over when the age of a later noted block, plus the uptime between the two less its margin, exceeds the window. With the tip and no age that is the chain's own rule.
The headers must also allow it by promise W3, and the chain's date must be past the receipts'. A second jump must not make a misdated receipt seem over. For that, notes were at first dropped during a pause, and now keep the date that it showed ([bug 1202](bugs/a-pause-erased-every-age.md)).

The notes name blocks by hash, and are facts about the chain. So they are kept outside `data/`, and hold after an empty or old disk. Between processes the kernel's time since boot carries them on; across a reboot they stand still.
The start of the window is in the same file, and is durable before it is shown, so it never goes back.

The review first ran on a timer alone. A node that became live again then served expired blobs until its next tick ([bug 860](bugs/expired-blobs-came-back-after-a-stall.md)). Now a read of a blob that is past its date asks for the review too.

## Figures

- In virtual time, with a window of an hour and eleven outages of 30 s, a block is refused within 6 s of its window's end. By the headers it goes 6 minutes late.
- With 18 days the bound is 95 s between reviews, a ninety-ninth of the 101 minutes between notes, and 5 s: under three minutes. That is worked out, not run.
- The black box, on seed 2 with a minute of retention and the phases `blackout`, `squall`, `storm` and `wreck`: without this, B5 fell short in 115 of 15,521 reads, and with it in none. Each ran once, and the first was short of CPU for 23 s.

## What is left

A node goes by the headers for a block that it has no note near: on a new machine, or across an outage that it slept through with its machine off. Nodes with `storage.keep` do too. No blob leaves a disk sooner.
The two runs above show that such a node cannot do better by itself. While a third of the power has stayed up, their signed word could tell it. [Version 3](version-3.md) has that word in its headers. [A trial of the rule](bugs/a-rebooted-or-new-node-serves-expired-blobs.md) showed that it would take a quorum to be safe.
The record's checker for real nodes now allows a 410 by W3 once the window has really passed. The simulator's still demands the headers' rule, which is all that a replica applies.
