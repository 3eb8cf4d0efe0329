# `tidewater.tables` raised for several lists in answers

## How it showed

An independent tester (a model) found it, reading the clients' code. A piece of evidence's members, and a status's replicas, could not be made frames.

## Cause

Arrow was left to guess the types of nested structs and of lists of ids.

## Fix

The types come from the annotations, and a list of bare ids gives one column.

## What was tried

The first version refused any other annotation, and so broke lists of updates. The tests of queries caught that.

## Test

`test_every_list_in_an_answer_makes_a_table`.

## Cost

A source's `lowest_open` and `highest` are now unsigned.
