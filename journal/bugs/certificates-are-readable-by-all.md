# `certificates` made three files that every account could read

## How it showed

An audit found the `.pem` files with mode 644, where docs/operations.md says that every file is for its own user alone. They hold no secret, and the keys were private.

## Cause

The command widened them on purpose, since certificates are handed round.

## Fix

It leaves them as private as every other file.

## Test

`security::keys_are_private_and_never_overwritten` now checks all five files. It was seen to fail with the old mode.

## Cost

A client under another account needs a copy of `authority.pem`.
