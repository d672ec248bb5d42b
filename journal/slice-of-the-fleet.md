# One group's slice of the fleet

Model-written.

## The question

[At full scale](full-scale.md), one group of 0.4.0 was 37% on time through a frozen primary, and 2 to 18% through a wave of restarts. That rig lost 4 to 9% with no fault, so both may have been shortages of headroom.
With eight groups, do 6,000 clients stay 99% on time through a frozen primary, and 97% through a killed one and the restart of half of the nodes?

One machine can't say, since it carries neither 6,000 clients nor their 300,000 connections. The smallest cluster that can is one group of the eight: three masters of 8 cores, 50 nodes of 4, and 25 machines of 6 for the clients.
That group hears of every prompt, and carries an eighth of the loads, the saves and the 60 million objects.
