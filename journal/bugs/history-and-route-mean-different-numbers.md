# `history` gave an id the past of its national namesake

Found by an independent tester (a model), reading [an earlier fix](history-reads-another-number.md).

## How it showed

In the region US, `history 3546538582` gave the flag of +1 354 653 8582, while the route meant the Icelandic subscriber with that very id.

## Cause

Digits name the subscriber with that id, if the graph has one. `history` has only snapshots, which lack those with low scores.

## Fix

A snapshot looks up the national form of each of its rows in the graph, and lists those that are ids as `namesakes`. Refusing all such digits was the alternative, but most national numbers look like some foreign one.

Older snapshots have no such list, and are read as before. If neither reading has a row, the command may still name the other id than the route. It says so, and the history is empty under both.

## Test

`history_does_not_give_an_id_with_a_low_score_the_flag_of_its_national_namesake`.

## What the first fix broke

An independent tester (a model) found that one expired call to a namesake then hid a flagged number's history, since any old snapshot's note was believed. Now only the newest snapshot that has the national number decides, and the command says which reading it took. Only the tester's script shows this.
