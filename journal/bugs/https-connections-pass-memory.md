# HTTPS connections could take a node past its memory

It was a known gap. Only the open-file limit bounded connections, at up to 50,000, and their cost had never been measured.

**Cause.** On a node of 768 MiB, 7,000 idle HTTPS connections added 45 MiB to the resident size, and 5,000 that had each carried 80 KB added 35 MiB.
So 50,000 would take some 350 MiB, against a share of 29. 9,000 plain connections added 3 MiB.

**Fix.** With `http.tls`, the default limit is also one connection for each 8 KiB of that share.

**Cost.** A node of 2 GiB takes 13,312 HTTPS connections by default, and one of 4 GiB takes 28,672.

**Test.** `NodeConfigTest.httpsConnectionsAreLimitedToWhatMemoryHolds`.
