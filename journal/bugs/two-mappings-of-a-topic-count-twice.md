# Two feeds of one topic applied each other's dead letters

## Who found it

An independent tester (a model), reading the feeds' code.

## How it showed

A topic had calls and texts in two shapes, each with its own feed. After an upgrade, 100 records counted as 200 calls.

## Cause

A feed tried the letters of the sources that it succeeds, and took every other source of its topic for one.

## Fix

A new mark, `:from`, says where a source began. A feed tries another source's letter only below its own beginning, and only if no third source has read that record.

## What was tried

The `:skip` mark was suggested. But it also moves when a loss is accepted later, and would then cover records that the feed has applied.

## Test

`feeds::losses`, in the scene `though_two_feeds_set_each_others_calls_aside`.

## Cost

The letters of records that a partition lost with its end need `--recover`.
