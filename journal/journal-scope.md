# A scope for stored values

Annotations can hide a field from clients, but a stored value keeps every field. Journals showed that form to any token with `read:`, the client token included.

We listed every place where the core puts a stored value into an answer. Besides journals there were five: the feed of changes, schedules, refused messages and calls in the stalled list,
one owner's stalled calls, and collections that their state's class does not declare. The fourth had no filter at all, so `inspect` was enough to see a call's body after a restore.

| option | why not |
| --- | --- |
| Convert each stored value to its clients' form | It needs the class, which an old entry may no longer have. An operator also needs the whole value. |
| Give `read:` the journal and the feed without bodies | A warehouse would go on filling with empty entries, and nobody would notice. |
| **One scope, `journal:TYPE`, for every stored form** | Chosen. |

A route that exists to give entries answers 403. A list that has other uses leaves out `body`. A collection's value becomes an `error`, so that `skald export` fails and does not write a gap.
The node that has the token does the filtering, in `StoredForms`, so no request between nodes changed. A leader of 0.5.0 does not mark a collection's stored values, which therefore show until it is upgraded.

The cost is an upgrade step. A node of 0.5.0 refuses a token file with the new scope, so that can be added only after the upgrade, and a Kafka source with a narrow token stops until then. It loses nothing, since it keeps its place.

Reasons of refusals and exceptions are the application's own text, and we don't filter them.

## Tests and checks that were inverted

| before | now |
| --- | --- |
| `ScopesTest`'s rows for journals and the feed | Only a token with `journal:` has them. |
| `ScopesTest.aRefusedMessagesBodyIsListedOnlyToThoseWhoMayReadItsType` | Three tests, over five routes. |
| `scopes-cover-finding` | It also tries journals, and tokens with the new scope. |
| `client-reports-already-ran` | It uses the admin token, since one of its six requests reads a journal. |
| `ClientTest` and the clients' tests read journals with the client token | They expect 403 from it, and read the same entries with the admin token. |

## An independent tester's review

The replacements are as strict. The upgrade step came too late, though: a reader is refused by the first upgraded node, and `skald upgrade` said nothing. It now warns. It can't refuse, since no node knows which tokens read journals.
`connectors-roll-and-rewind` takes one source through the roll with no stop, by listing its token as an admin's, and restarts another with no gap.
