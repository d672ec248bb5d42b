# B2410: the window to a slow standby kept overshooting

Fixed. **Found by** a story that began to fail when masters gained one more small message.

**How it showed.** Behind a link that takes 0.45 s over each piece of the log, the queue rose to 2.2 s about every 12 s, where about a second is meant. Polls and votes wait in that queue.
The story watched for only 5 s, and had passed because no peak fell within them. The peaks are the same without the new message.

**Cause, by reading.** With a window of one piece, that piece's time passes for the round trip. The window then grows to two. A heartbeat that is sent just as the first of the two arrives seems not to queue, so the window doubled again.

**Fix.** A window of two grows only once no heartbeat has queued for a whole round trip.

**Test.** `the_queue_before_a_lagging_standby_drains_under_a_flood_of_puts` now watches for 60 s, with the same limit.
