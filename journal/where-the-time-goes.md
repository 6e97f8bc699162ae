# Where the time goes at full size

## The question

Tidewell's peak on 450 one-core hosts had [a p99 of 30 s](scale-on-separate-machines.md#question-7-450-one-core-hosts), and no run on one machine or in simulation
has reproduced it. What do 600 real hosts spend their time on, and why are the last ones last? Only that many machines have the real number of links, first contacts and unequal neighbours.
