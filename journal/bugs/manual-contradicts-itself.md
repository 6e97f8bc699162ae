# The manual contradicted itself

**Found by** an independent tester, who listed 19 pairs of sentences.

Three were bugs, with files of their own: pending refunds that counted as undone, `--new-key` for a call in doubt, and values of 0.1.0 that could not be read.
One was no contradiction: from 0.4.0 on means 0.5.0 beside 0.4.0. Clients' buffers are still bounded only by `http.maxConnections`, as the page on memory says.

In the rest, a summary left out a case that another page states, and that the code has on purpose. Each summary now names it: a step that throws, `resolve`'s first answer, a deleted object's journal, a key's lifetime,
signals that are passed over, the limit on parked events, declared types, placing by prefix, unequal zones, routes and the directory, backups with no code, the runbook's dangerous steps, two lost disks, and `--token-file`.

No test can show these. `ManualTest` follows the links.
