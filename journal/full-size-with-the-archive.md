# The whole peak at full size, with the archive

## The question

The only run of the peak on hundreds of hosts had no archive, and its restart was a third of one, timed by the clock. Do the peak and the audit hold with the archive on, through a whole `skald restart`? Can that archive then be restored, and how long does that take?
One machine can't answer. It has neither hundreds of uploads a second into one bucket, nor waves of fifty cold hosts, nor a cut across hundreds of clocks. A run on six hosts tries the scripts first.
