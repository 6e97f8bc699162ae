# Cron expressions

## The problem

A stored `0 9 * * fri` halted its node at every start under a Turkish locale. cron-utils upper-cases names in the default locale, so
`fri` became `FRİ`, and the next occurrence was worked out where no failure was expected. Two more faults were ours. Stepping on from the present
local time lost the second of `0,30 2 * * *` when clocks went forward, and firing a repeated time once left `*/5 * * * *` silent for an hour.

## Options

| option | verdict |
| --- | --- |
| Keep cron-utils, and normalize the text first | Names, nicknames, `~` and the rule for the two day fields would all be ours, which is most of a parser. |
| Spring's `CronExpression` | Not tried: it has six fields, needs both day fields to match, and brings `spring-context`. |
| Five bit sets of our own | Chosen, at under 200 lines. It also tells how often a schedule runs, which the daylight-saving rule needs. |

The stored expression is now parsed before its handler runs, where a failure lists that one schedule as stalled.

## Keeping what was stored

We ran 364 expressions through both parsers, and compared 40 occurrences of each that cron-utils accepted. It took `/5` and `+5`, so we do too. The
only change of meaning was `0 9 */2 * 2`. crontab(5) wants both day fields to match if one starts with `*`, and cron-utils took either. A stored
schedule must not begin to skip days, so new ones have a new tag, and old ones are read with the star spelled out as a range.

## Which schedules repeat when clocks go back

Vixie cron repeats a job whose minute or hour field starts with `*`. By that rule `0 0-23 * * *` goes silent and `0 */12 * * *` can fire twice.
We go by meaning instead: a schedule repeats if it runs more than twice in the hour, or in both neighbouring hours too.
