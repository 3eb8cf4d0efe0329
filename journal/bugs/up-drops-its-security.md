# `up` started a cluster that admitted everyone, though tokens had been asked for

## How it showed

In `up_ignores_security_variables`, a caller without a token was let in despite `TIDEWATER_TOKENS` or `TIDEWATER_CONFIG`. In `resumed_cluster_forgets_its_tokens`,
a secured folder that was started without `--config` served its edges to anyone. And an `audit` file in the settings was never written.

## Cause

`up` took the roles' variables away from its nodes without reading them, rewrote the settings at each start, and always gave each gateway an `--audit` of its own.

## Fix

`up` reads `TIDEWATER_CONFIG` and the variables of `[security]` and `[gateway]` (`up/security.rs`). It notes in `data/protections`, synced before any node starts, whether there are
tokens, HTTPS and mutual TLS, and refuses to start with less. Deleting that file is the way to go without. Both gateways write to an `audit` file that the settings name.

## Test

In `operations`, `secured_up::the_variables_for_security_are_honoured`, `a_secured_folder_is_not_resumed_unsecured_until_its_record_of_that_is_deleted` and
`the_audit_log_is_where_the_settings_say` failed before the fix.

## Cost

`demo` and `bench` start their clusters through `up`, so those variables now apply to them too. A folder is protected from its first start with this fix.
