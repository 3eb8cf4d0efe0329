# Feeds of alerts were counted neither while they waited nor while they were unread

## How it showed

In `unread_alerts_fill_gateway` sixteen unread feeds held many times their token's share. In `alert_waits_escape_their_budget` a feed that waited through `after` counted
against nothing. The scripts exit 0 since 7669cd4.

## Cause

Budgets were taken around an ordinary request and its whole answer, and a stream had neither.

## Fix

A feed takes its place in the token's budget before any wait, and each part is written only once it fits among the unread answers.

## Test

`admission::feeds_of_alerts_count_while_they_wait_and_while_they_are_unread` requires both refusals, and measures the gateway's peak. It was seen to fail with feeds not
counted, and with their parts not counted.

## Cost

Events are serialised twice. A token's feeds fetch crossings two at a time, and [those are beyond its share](../admission.md#the-holes-that-were-left).
