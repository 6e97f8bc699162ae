# Comparing builds by their shapes

## The problem

A manifest listed each stored type as lines of paths, such as `TEXT /address/zip`. Paths multiply, so the list stopped at 1,000 lines and at any recursion. A class with
almost any of Jackson's annotations was `ANY`. The directory merged the lines of all builds, and kept commands' results only for the builds that were running. So the check
accepted renames in annotated or recursive records, renames that took two deploys, and a `long` that became an `int`. The work then waited, in production.

## What we chose

Storage now has a closed set of types, so a shape can be complete. It is a graph, and each node's id is a hash of all that it reaches. Types that values or builds share are stored once: a record that
nests pairs twelve deep has 4,096 places and 13 shapes.

The directory keeps every shape that was written, and not their union. We first meant to keep a union and an intersection of each record's fields, which is smaller. But the codec calls a
record unreadable if it has an unknown field and lacks a known one, and that depends on which fields were stored together. After `{a}`, `{a, b}` and `{a, b, c}`, a rollback to `{a, b}` is sound. After
`{a}` and `{a, b}`, going on to `{b}` is not. A union accepts both, and adding the intersection refuses both. The history grows only by the records that a deploy changes, and those around them.

`ShapeChange` walks a written and a reading shape together by the codec's rules. It knows where an unknown field is kept, so it can refuse a rollback that would wait.

We first assumed that the initial state has a value for any added field outside a list. An independent tester added one to a map's values, which passed, and then could not be read. A manifest now lists the
places where its initial state has a record.

## What became stricter

A constant that some build lacked could go again, so that a rollback was possible. That was a bet that nobody had used it. The check can't know, so it now refuses, and `--force` takes the bet.

## Commands' results

Most commands only answer clients, so their results may change without a migration. A changed one counts as leaving: the deploy waits until no saga holds such a result. The history forgets the old shape only
when that deploy has ended, which is why a rename over two deploys is now seen.

A saga that the deploy waited for could itself be waiting for the deploy, at a later action that was leaving, and the build was then refused. The rule had an exception for some parts. It now has none: a saga that holds up
the deploy may use any part.

## Earlier releases

`OldSchema` turns their lines into shapes, with the kinds that they knew. Release 0.2.0 recorded only a state's own fields, and 0.1.0 nothing. No design can compare what was never recorded, so
such a change is caught by the codec, and its work waits.
