# Where the time goes

## The questions

One machine has the processors for a quarter of Harbor: 15 validators and 50 followers at 7.5 MB/s. There, a tree of followers is two deep, and a shard is eight times as large as among 120. So it cannot answer these:

1. At full size, with early receipts, which phase of a post's wait is the longest, and are the machines busy or waiting in it?
2. Do the trees still make a long tail among 400 followers, and does pulling remove it?
3. What gives way first at twice the load?

They need 120 machines for the validators and 135 for the followers. A trial among ten comes first, since the scripts have new jobs.
