# A replaced coordinator took its successor off the list

Found by an independent tester (a model), reading the code of the witnesses.

## How it showed

D had replaced C. C's machine then ran for four seconds. From then on the loss of A stopped all writes, though B and D were sound.

## Cause

Every coordinator imposed its list of coordinators as it started.

## Fix

The list is one of the settings, under [their rule](../who-decides-settings.md). A former witness that is off the list asks for nothing, and says so.

## Test

The simulator's `returning-coordinator`.

## Cost

A move of all coordinators back to former addresses takes effect only 10 s after those that replaced them have stopped.
