# One digest for a request

## The problem

A client repeats a request under its key or its saga's id, and Skald must tell that repeat from another use of the key. Release 0.3.0 hashed each
checkout's body four times: a quick fingerprint, an exact and a loose SHA-256 of its JSON, and a SHA-256 of the value that it was read as. Three of
those parsed the body again. Together they took 7.4 to 8.3 µs for a cart of 199 bytes, in a checkout that is to cost 120. And once the first body was
gone, a true repeat got 409 if its type had been migrated, which tells a client that its request had no effect.

## Options

| option | why not |
| --- | --- |
| Only a SHA-256 of the bytes | It takes 0.2 µs, but Java's sets come in another order from each JVM, so a client that restarts would get 409. |
| Only a hash of the JSON, with fields in any order | It can't tell a set from a list, or know that `"5"` is 5, or that an added field has its default. |
| Only a hash of the value | A build that can't parse the body, as after a rollback past an added field, would answer a true repeat with 400. |
| Keep the first body with the key | A hash is 8 bytes and a body up to a mebibyte, and a purge must remove the body anyway. |
| The bytes and the value | Chosen. |

The first three were ruled out by the existing tests of repeats, and were not built.

`RequestDigest` has both hashes, the handler's name as a hash, and the type's shape and number of migrations. The value's hash walks the stored type's
model just after the one parse, inside the same entry to the application's code. Both are SHA-256, because a body had once been crafted to match the quick fingerprint.

| ns for a cart of 199 bytes, medians of two JVMs | 0.3.0 | now |
| --- | --- | --- |
| All digests | 8,263 and 7,381 | 794 and 916 |
| Of that, the hash of the bytes | | 209 and 254 |
| The parse, for comparison | 797 and 1,256 | 1,430 and 1,164 |

Each is the median of five loops of 300,000, on three cores of a crowded machine. The parse did not change, so its spread shows the noise.

## A hash can't be migrated

We had hoped to recognise every repeat across a migration. A repeat in the old form is easy: the migration's old type reads it, and its hash is compared. One in the
new form needs the first body, migrated, since no migration runs backwards. Hashing values without their fields' names would have passed the test that we had, in which
a field was only renamed, but it would call two different requests one.

So when the first body is gone and the number of migrations differs, the answer is 410: the key was used, and there is no telling by what. The number also
keeps 5 euros from matching 5 cents when a migration keeps the names.

## Nor does it outlast any other change

The first version, like 0.3.0, left out of the hash each field that had the value which an absent one gets, so that adding a field changed nothing. An independent tester broke that. After
`long` became `Optional<Long>`, a 0 and a null had one hash, and a true repeat got 409. So did one after a set became a list, or a field was removed.

Now no field is left out, and a hash is compared only if its type's shape is the same. That deleted the rule, and a conflict under an unchanged type no longer searches the journal. The price is a 410, in place of a 200, for a
respelt repeat after an added field, once the first body is gone. The figures above are of the first version, which also hashed the fields' names. Without them the digest took 590 and 560 ns, at a quieter time.

## Earlier releases

Their rows keep their two hashes, marked as such. The code that made them runs only when such a row is met, and can go once no supported backup holds one.
