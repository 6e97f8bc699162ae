# The whole peak on twelve hosts

## The question

Twelve hosts of 4 cores have four times the cores of three nodes, which nearly carry the peak. Yet [their p99 was 550 ms](where-the-time-goes.md#the-sixth-question), and their last reminder 16 s late.
Where do their loops' cycles go, and what do the reminders wait for? No run on separate machines has had a profile. One machine can't answer, since it has neither 48 cores nor the round trips.
